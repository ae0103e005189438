# Of two jobs in one process, the first shut Ray down under the other

**Found by** an independent check of the clients and of Ray.

**How it showed.** Calls of `knn_on_ray` from a pool of threads died with Ray's own errors.

**Cause.** A process has one connection to Ray. The second job took the first one's for the caller's.

**Fix.** Jobs that make their own connection take turns. After the caller's `ray.init` they run side by side.

**What did not work.** Counting the connection's users was dropped on paper: a job for another address would silently run on the first one's cluster.

**Test.** `test_two_threads_each_run_their_job_without_a_connection_of_the_callers` in `tests/lake/test_ray_limits.py`.

**Cost.** Without the caller's `ray.init`, the jobs of one process run one after another.
