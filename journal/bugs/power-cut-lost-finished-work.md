# A power cut cost a job all its work, and its report left bytes out

**Found by** an independent check of replication under faults.

**How it showed.** Every host lost power in the last round. A job of 1.17 was done again from its plan, and ended at 2.33. If the cut came between two records of progress, the report said 1.92 where about 2.30 had been written.

**Cause.** Scratch files, receipts and the marks of attempts were never synced. Besides, the schedule forgot all the scratch of a node that restarted, never asked a node that came late what it held, and began at once to repeat the work of any node that was away.

**Fix.** A worker syncs its outputs and then its receipt, in the background, and the inputs that it has held for over a second. It syncs an attempt's mark while the task computes, and waits for that before it names the outputs (`crates/runtime/src/worker/flushing.rs`). The coordinator lists the files of each node that restarts or comes late. Work that the limit has no room to repeat waits up to 20 s for its node, and after a restart of the whole cluster the coordinator waits as long for each next disk. The case now ends at 1.19.

**What did not work.** We weighed `syncfs`, which would also flush everybody else's files, and the thread that syncs durable files, which sets a file aside if its sync fails. Neither was built.

**Test.** `test_a_power_cut_leaves_a_job_under_its_limit_and_what_it_destroyed_still_counts` in `tests/cluster/jobs/test_limit_under_faults.py`, and `work_that_the_limit_has_no_room_to_repeat_waits_for_hosts_that_pause_or_restart` in `crates/scheduler/tests/simulation/waste.rs`.

**Cost.** Scratch that used to be deleted within half a minute now reaches the disk. A task that is shorter than one `fsync` waits for it, for half a second at most. On a disk that is slower than that, a cut can still hide the attempts since the last record of progress.
