# A job that was stopped at its commit did everything again

**Found by** an independent check of replication under faults.

**How it showed.** A job of 1.25 that was cancelled or preempted between its last task and its commit ended at 2.48.

**Cause.** Its label was stored by then. A node gave up any suspended folder that had one, lest it be adopted after a restore.

**Fix.** The node removes only the label (`cluster/repair/eviction.py`). It first checks that the folder has stayed suspended since it listed the files, so it never removes the label of a later run. Likewise, a stopped job no longer starts afresh on a cluster that has grown unless its limit has room for that.

**Test.** `test_a_job_that_was_cancelled_as_it_committed_leaves_nothing_to_adopt_and_keeps_its_work` in `tests/cluster/jobs/test_resume.py`.

**Cost.** Such a job keeps its disk space, like any other that is stopped.
