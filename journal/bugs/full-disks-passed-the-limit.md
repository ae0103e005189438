# A spell of full disks took a job far over its limit

**Found by** an independent check of the final code, through a seed of the fault check.

**How it showed.** Every disk of six hosts was full for 17 s, late in a job, and nothing was lost. The job ended at 2.64 for a forecast of 1.43. With `--segments 3 --parts 8`, four jobs ended at 2.49 to 9.66. To pause etcd for as long gave 1.32. The rows were right, and the jobs warned.

**Cause.** Probably each full node counts as one that cannot work, so `not_to_wait_for` in the scheduler's `placement.rs` gives its regions up. They are rebuilt on nodes that are just as full. That is from reading.

**Fix.** None was tried. The bug is open. A region should not be given up while no other node could take it.

**Test.** `a_spell_in_which_every_disk_is_full_leaves_a_job_under_its_limit` in `crates/scheduler/tests/simulation/waste.rs` is expected to fail. It ends at 3.92.

**Cost.** None so far.
