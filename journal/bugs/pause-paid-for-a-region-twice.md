# A short pause cost more bytes than a death

**Found by** an independent check of replication under faults.

**How it showed.** The owner of a job's one region was paused for a few seconds in its last stage. A job of 0.77 ended at 2.35, where the owner's death gives 1.54.

**Cause.** Another node rebuilt the index. Then the first was back with its lists, so the searches were stopped as useless, and the lists were copied to the new owner. An owner's copies were never held against the limit.

**Fix.** A region remembers the owners that it lost. When one is back, its state is copied only if the limit has room. Otherwise the region returns to it, or, if it cannot be trusted, its state is given up and the rebuilding goes on (`Regions::take_back_owners`). The case now ends at 1.54.

A sweep of one fault at each stage of seven small jobs found three more of the kind. A move did not count the inputs of the attempts that it cut short, nor the state that they went on to write. The cost of a rebuild was taken from the mean region, so a small region's state was copied where making it again was cheaper. And nodes that only waited for a silent peer lost their regions, at the cost of the room that the peer's loss needed.

**What did not work.** At first the choice was made with the other choices of owners. By then the rebuilding attempts had been cancelled, so it now comes before that.

**Test.** `no_single_fault_takes_a_job_over_a_limit_that_has_room_for_a_lost_host` in `crates/scheduler/tests/simulation/waste.rs`. Before the fix, 60 of its cases ended over their limit.

**Cost.** A region may wait for its former owner's worker, where a copy would have been quicker.
