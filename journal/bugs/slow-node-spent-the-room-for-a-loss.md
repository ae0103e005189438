# Getting round a slow node spent the room that was kept for a loss

**Found by** `test_a_rack_that_is_lost_in_the_last_round_leaves_the_job_under_its_limit`, which failed 4 of 17 runs on two crowded cores, at 1.95 to 2.30 for a limit of 1.8.

**How it showed.** In the one report that was kept, a node seemed stuck 9 s into `home`. A duplicate fetched the region's points again, which cost 0.30, and lost the race. The rack's loss then cost its usual 0.67, and the job ended at 2.005.

**Cause.** The budget took a slow or stuck node for the one fault that the reserve is kept for. But such a node is often only starved for a moment, and a host can be lost all the same.
Four moves spent the reserve: a duplicate of a late task, the restart of a starved node's task, and the move or rebuild of a slow node's region. The restart of a shard's task was held against nothing at all.

**Fix.** All four leave the room for the losses that the plan allows for (`Budget::room_for_straggler`). A job whose plan had no such room, or that must pass its limit, has nothing to keep and acts as before.
A node that holds the job still for 20 s counts as lost, as before, and so does one that has given notice.
So does a *crippled* node (`Speed::is_crippled`): for 20 s every reading of its meters has shown a quarter of the usual CPU or less, or a run of its tasks has taken four times their due and lost 20 s.

**Options.** The table gives the time of a simulated job under a limit of 2, as a multiple of its calm time. One node runs at a tenth of its speed from a tenth of the way on.
Each host has one region. Divided regions copy 1.6, and undivided ones about 1.4.

| Rule | 4 hosts | 6 | 6, undivided | 8 | 12 | 40 |
|---|---:|---:|---:|---:|---:|---:|
| Before: a slow node may spend the reserve | 1.80 | 1.72 | 1.69 | 1.74 | 1.24 | 1.15 |
| Leave the loss and the whole margin, even where the plan warns that it has no room | 8.67 | 8.29 | 2.31 | 6.15 | 1.24 | 1.15 |
| The same, but only where the plan has room | 1.80 | 8.29 | 2.31 | 6.15 | 1.24 | 1.15 |
| That, but a node whose slow tasks have lost 20 s counts as the loss | 1.80 | 1.86 | 2.31 | 1.78 | 1.24 | 1.15 |
| Leave the loss and half the margin, where the plan has room | 1.80 | 8.29 | 2.31 | 1.74 | 1.24 | 1.15 |
| **Chosen:** that, but a crippled node may spend the room | 1.80 | 1.72 | 1.69 | 1.74 | 1.24 | 1.15 |

With the whole margin, a large job early in its run would also have had no room left to duplicate a late task, though its loss is far smaller than its margin.
The fifth rule was chosen first, since it keeps the limit whatever follows. But eight times the calm time is too dear for a node that is plainly broken, and the plan promises room for one fault, not for two.
The fourth rule asked only how much time was lost, so a mild slowdown would have met it in a long job. It also read no meters, and so missed a node whose one long task had not ended.
The quarter is chosen, and not fitted: it lies between a node that shares its core with another, and the tenth that must be caught.

**Cost.** Where the limit has room for a loss and for little more, as on six hosts above, the job waits 20 s for a crippled node, and for good for one that is less slow.
A node that is at a tenth of its speed for two thirds of the time, in dips of 2 to 18 s, makes the divided job take 2.0 to 2.3 times as long. Getting round it would give 1.7, but a later loss would end at 2.58 to 2.73 in place of 1.84.
A host that is lost after a crippled node has had the room can take the job over its limit.

**Tests.** In `crates/scheduler/tests/simulation/waste.rs`, `getting_round_a_node_that_lags_leaves_the_room_for_a_lost_host` had 29 cases over their limit before, and `a_late_task_gets_a_duplicate_only_beside_the_room_for_a_lost_rack` failed too.
`a_node_that_stays_at_a_tenth_of_its_speed_may_have_the_room_for_a_loss` fails if no node counts as crippled, and the case of `a_node_that_stutters_throughout_a_job_leaves_the_room_for_a_lost_host` passes the limit if every slow one does.
[The real test's runs](../measurements/rare-failures.md#tests-of-clusters) are counted with the others.

## A count that went below zero

A takeover counted a copy of `Owners`, which is durable state, among the moves of scratch state. `Metrics::spare_bytes` took those from a sum that leaves durable files out, so it wrapped round, and the job made no more spare copies.
Only scratch now counts. This was found by reading, and has a unit test.
