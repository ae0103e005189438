# A remake ignored its priority, and its commit told readers that the result was deleted

**Found by** an independent check of lost results.

**How it showed.** `run --priority high` left a queued remake where it was. An export that a remake overtook exited with 5, and a result that
was open in Python stayed broken.

**Cause.** Only the record that the user named had its priority changed. A reader knew only the folder that it began with.

**Fix.** A replacement has its priority changed, and is resumed, like any job. A reader that misses its files looks the job up, and
exits with 7 if it has another folder. In Python the next read has the new files, if their rows are the same. No read goes on by itself,
since the new files may divide the rows otherwise. `verify` gives no verdict across a replacement.

**Test.** `test_a_remake_that_waits_takes_the_priority_of_a_repeated_run`, and the test after it, in `tests/cluster/jobs/test_remake.py`.

**Cost.** None.
