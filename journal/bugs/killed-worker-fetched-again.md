# A task whose worker was killed fetched all its points again

**Found by** an independent check of replication, as a lead.

**How it showed.** A worker was killed in `index`, and the region's points counted twice.

**Cause.** The attempt had held its points on disk, and left an interim receipt that said so. Only a new coordinator ever read those.

**Fix.** When a worker has died, the driver asks the node's store for that receipt, and hands it to the schedule with the crash.

**Test.** `test_a_worker_that_is_killed_as_it_indexes_does_not_fetch_its_points_again` in `tests/cluster/jobs/test_limit_under_faults.py`.

**Cost.** The schedule hears of such a crash one call later.
