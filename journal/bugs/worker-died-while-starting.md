# A worker that died while it started left its node without one for five minutes

**How it showed.** A node was up with no worker for 300 s, in three ways: a new worker was killed in its first second; a node's workers died 20 times in a minute, and the next found no free port;
and in a rolling upgrade the new launcher started workers on hosts of the earlier release, where each failed at once, until those hosts had no free port.

**Cause.** A raylet learns that a process has died before registering only from a timeout of 300 s. Until then the process counts against the raylet's limit on starting workers,
which was the host's number of nodes, so the launcher's retries got no process. A dead worker's port is taken for about a minute, and the launcher retried a failure after half a second, for ever.

**Fix.** The raylet's limit is out of reach, since the launcher starts only one worker for each node at a time. And the launcher's pause grows to 20 s while a node's workers fail to join.
It begins afresh when one joins, or the node restarts.
The launcher's own timeout grew by 30 s with each such death, so the fifth in a row left a node without a worker for 150 s. It now stops at 90 s.

**Test.** `test_a_worker_that_is_killed_before_ray_knows_it_is_replaced` and `test_workers_that_cannot_join_are_not_started_often_enough_to_use_up_the_ports` in `tests/cluster/host/test_supervision.py`, and the test between them.

**Cost.** A node whose workers have failed to join several times waits up to 20 s for the next. A death before registering still costs the launcher's own timeout: 30 s, then 60 s, and 90 s for each further one.
