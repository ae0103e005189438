# `verify` rejected right exports of numbered feeds

**Found by** testers of ba6d3ef2.

**How it showed.** It exited with 12 for a matrix beside a table with ids, for ranges that overlapped by true repeats, for a matrix of queries, for keys beside a first id, and where `--without` left out only queries.

**Cause.** It numbered such rows by a guess.

**Fix.** First ids now go to the inputs that have neither ids nor a key, which mends the first case. In the others the report does not tell the numbers, so it exits with 3 and says to verify the job.

**Test.** `test_a_right_export_is_passed_or_refused_however_its_rows_were_numbered` in `tests/cluster/storage/test_readers_of_feeds.py`.

**Cost.** The ids of an export with keys are read once more.
