# Hung tasks held the queue for an hour

**Found by** an independent check of stalls.

**How it showed.** With one stage held on every worker, the job neither ended nor made way for eight minutes, and by the constants would not have for 70. With only one worker busy, one hang made a job of 5 s stand still for 90.

**Cause.** [The first fix](task-hung-on-every-worker.md) waited ten minutes and doubled that twice, because the meters could not tell a hang from a slow disk. And a worker was quiet only beside the usual share of a core, which a lone worker sets itself.

**Fix.** A task that waits for a step of its disk now counts as getting on, for 30 s a step. So an attempt at rest can be stopped after twice `stall_seconds`, with no doubling. Three such waves with no success fail the job, whichever tasks they tried.
A worker that has done nothing at all for 8 s begins to count as quiet, whatever the others do.
A thread that really hangs obeys no cancellation, and would keep its core from every later job. So a worker ends itself if a task outlasts its job, and its node starts another.

**What did not work.** Ending the worker while the job still runs was weighed and not built: the coordinator lives in a worker, and its successor would count the hangs anew.

**Test.** `a_task_that_hangs_on_every_worker_is_named_and_fails_its_job`, `a_lone_worker_that_hangs_is_quiet_and_one_that_is_starved_is_not`, and `tests/cluster/jobs/test_hung_tasks.py`.

**Cost.** A job now fails if one write to a disk takes over 150 s, three times in a row.
