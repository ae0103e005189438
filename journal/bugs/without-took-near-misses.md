# `--without` left frozen cards in

**Found by** testers of `ba6d3ef2`.

**How it showed.** `C5 ` for `C5` matched nothing, and the job committed with that card's rows as everybody's neighbours. Cards in Parquet without the mark of UTF-8 matched none, since they had been turned into hexadecimal. Large floats and durations failed.

**Cause.** `--without` had a matcher of its own. It made text of each value whatever the column's type, and never looked for near misses, since `--exclude` finds those among the rows that it is about to list, and a job has none.

**Fix.** Values are cast to the column's type by the code of `--exclude`, and only then written as text (`written_values`). The nodes pick rows by hashes that ignore marks, case, accents and leading zeros, so one scan brings both the matches and their look-alikes. The rules of `--exclude` then judge those (`results/resemblance.py`). A near miss fails the job before it begins, and its follower deletes it and exits with 3. See [stored-lists](../designs/stored-lists.md#near-misses).

**Test.** `tests/local/test_sought.py`, which runs the misspellings of `--exclude`, and `test_a_near_miss_is_refused_and_leaves_no_job`.

**Cost.** A list that 0.5 took may be refused. A list of bytes, or of other values that are neither text nor integers, may have another digest than in 0.5.
