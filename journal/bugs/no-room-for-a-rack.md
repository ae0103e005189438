# The plan kept no room for a rack, and did not say so

**Found by** an independent check of replication under faults.

**How it showed.** One rack of three was lost in the last round, and the job ended at 2.09. Its plan had given no warning.

**Cause.** The planner was told only of hosts.

**Fix.** The job's spec has the size of the largest rack. If the usual plan has no room for its loss, the planner takes one that has, within the time that it allows a retry. Failing that, it warns. The schedule deals regions evenly to the racks, and its optional copies leave that room alone.

**What did not work.** At first the direct exchange took the room that fewer regions had made, so twelve hosts in three racks got two regions. It must now leave the rack its room.

**Test.** `a_cluster_with_racks_keeps_room_for_the_largest_or_says_that_it_cannot` in `crates/plan/tests/planner.rs`.

**Cost.** On two or three racks a job may get far fewer regions, and take up to three times as long, or two minutes longer. A higher `--max-replication`, or `--deadline`, gives the time back.
