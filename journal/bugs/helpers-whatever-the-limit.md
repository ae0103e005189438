# Lost regions got helpers whatever the limit

**Found by** an independent reading of the scheduler against the promises.

**How it showed.** After a second lost host, or in a job of over about 300 regions, scouts took a job over a limit that it could have kept. So did hand-overs on notice. Yet a job that had no hope of its limit still waited 20 s for a dead worker.

**Cause.** An earlier design let time come first in those cases, and the helpers of a recovery left room for only one more host.

**Fix.** Time comes first only while the bytes so far and the work that must still be done pass the limit (`Budget::is_hopeless`). The job then waits 3 s for a worker, and not at all for a node. Every optional copy leaves room for all the planned losses that have yet to happen. Hosts that give notice together each leave the others the room to make their files again.

**Test.** `time_comes_first_only_once_the_losses_alone_pass_the_limit` in the simulation's `scouts.rs`, and `a_job_that_cannot_keep_its_limit_does_not_wait_for_a_host_or_a_worker` in `crates/scheduler/tests/simulation/waste.rs`.

**Cost.** A job with no room rebuilds a region on one machine. In the replay of the first full load that takes 537 s, where it took under 203. [The replays](../measurements/limit-under-faults.md) have the later loads.
