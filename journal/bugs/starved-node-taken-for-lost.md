# A node that waited for a core was taken for lost, and four tests measured the machine

**Found by** CI, at loads of 500 to 1,000, and by reading its tests for the same patterns.

## The product

**How it showed.** Late in a job the coordinator writes off a node that is silent for 0.4 s, and a standby unseats a coordinator after 2 s. On a crowded machine sound nodes are that slow.
Their work is then repeated, which adds to the crowd and to replication. [One such stall](../measurements/rare-failures.md#a-stall-beside-a-resumed-job-on-ray) was seen in a whole run.

**Fix.** Where the node is on the same machine, the kernel can tell. One whose process is alive and not paused is asked again, for up to 16 s (`runtime/crowding.py`). A dead or paused one is written off as soon as before.
Separate machines are judged as before. The failpoint `job.judge_speed` gives them the same 16 s, for the tests on Ray that forbid a repeated task.

**What we did not do.** The coordinator could stretch its limit when its own cores are crowded. But a machine of one core always is during a job, so every real failure would be seen later.

**Test.** `tests/cluster/jobs/test_failure_detector.py` tests the rule. No test starves a real node.

**Cost.** On one machine, a store that deadlocks is found after 16 s.

## The tests

| Test | What it measured | Now |
|---|---|---|
| A killed worker does not fetch its points again | That Ray starts the next worker in 20 s, after which the job rightly goes on without it. With two clusters on each core, 4 runs of 4 failed so within three jobs. | With `job.judge_speed` a job waits half of `stall_seconds`. It passed 10 of 10 at that load. |
| Idle strangers do not lock readers out | That a server accepts 400 connections in 4 s. That limit was to show that the server's own timeout had not made the room. | The server never times out, and the reader may take long. 10 of 10. |
| No upload returns, and five other tests of a short `--wait` | That Ray starts a keeper and a worker within that wait. | The short wait begins once the workers are up. |
| Every test on a stock Ray | That a node starts in Ray's fixed 30 s. | Its session has priority until it has started. |

A job also has 400 s to reach the failpoint at which a test begins. Every wait after that is as it was.
