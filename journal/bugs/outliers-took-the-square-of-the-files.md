# `outliers` took time with the square of a result's files

**Found by** the first whole night on 400 machines, at `ba6d3ef2`.

**How it showed.** The night's step `list` had not ended after 820 s. Each `outliers` of 35,640 files took about 260 CPU seconds.

**Cause.** After each file, `_leaders` added up the lengths of all the tables so far. `_select` likewise copied its list of pieces for each piece.

**Fix.** Both keep a running count.

**Test.** `test_ranking_many_parts_looks_at_each_parts_table_a_few_times` in `tests/local/test_verify_scale.py`. Ten times the files, from 2,000 to 20,000, now take 9.0 times the CPU time.

**Cost.** None. It still makes three requests for each file.
