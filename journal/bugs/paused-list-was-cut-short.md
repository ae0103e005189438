# A paused `outliers` printed part of its list

**Found by** an independent check of readers.

**How it showed.** With `PYTHONUNBUFFERED=1`, a command that was stopped and continued while its pipe was full printed 489 of 5,000 rows, and exited with 0.

**Cause.** Python's unbuffered standard output drops what a short write leaves.

**Fix.** Every command puts a buffer under it, which is flushed at each line.

**What did not work.** The first check that saw it suspected the replacement of the result, which it had staged during the pause.

**Test.** `test_a_list_is_whole_though_its_unbuffered_writer_is_paused` in `tests/lake/test_unusual_requests.py`.

**Cost.** None.
