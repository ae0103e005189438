# A paused worker on Ray was replaced too late

**Found by** an independent check of `knn --ray`.

**How it showed.** The job's only worker was stopped by a signal. After a `--wait` of 40 s the job exited with 8, beside two idle nodes.

**Cause.** Workers were replaced only when Ray said that they had died, which for a paused one takes over a minute.

**Fix.** While nothing can run, the driver ends each worker that has been silent for a third of `--wait`, and Ray starts another.

**What did not work.** Ending it at once would throw away its files for every short pause. The first test had a `--wait` of 90 s, and passed without the fix.

**Test.** `test_the_only_worker_is_replaced_if_it_stays_paused` in `tests/lake/test_ray_limits.py`.

**Cost.** If the driver is cut off from all its workers for that long, their work is done again.
