# One host's hand-over took a job over its limit

**Found by** an independent check of replication under faults.

**How it showed.** With `--segments 4 --parts 2`, one SIGTERM and a restart took a job of 1.23 to 2.14. On four nodes we repeated it at 2.01. In the simulation a hand-over that was estimated at 0.33 copied 0.42, where 0.39 was left.

**Cause.** A host hands over if the limit has room for that, and otherwise leaves its files to be made again. The estimate left out the inputs of tasks that were expected to end in time. Those were copied all the same when a task dragged on, and they can include the region's index.

**Fix.** The estimate counts them (`accept` in `crates/scheduler/src/notice.rs`).

**What did not work.** Asking for room for 1.5 times the estimate made large jobs throw away work that they had room to hand over. With that we tried a closer estimate of the rebuild, and more small jobs passed their limit.

**Test.** `notice_to_the_owner_of_one_of_few_regions_keeps_a_limit_that_has_room_for_its_loss` in `crates/scheduler/tests/simulation/notice.rs`.

**Cost.** Near the limit, a host now sometimes counts as lost where its hand-over would just have fitted.
