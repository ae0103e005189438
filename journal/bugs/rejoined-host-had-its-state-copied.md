# A host that rejoined after a takeover had its state copied past the limit

**Found by** a developer, who ran an independent check's script for [one short pause](pause-paid-for-a-region-twice.md) after [an earlier fix](state-was-copied-past-the-limit.md).

**How it showed.** A job of 0.77 ended at 3.35, in about one run of five in which the paused host was both the coordinator's and the only region's. The job paid for a rebuild, and then for a copy of the index and the lists.

**Cause.** We wrote every step of a real coordinator to a file, and the fifth such job showed it:

| Seconds | What the new coordinator's schedule heard | What it did | Projection |
|---|---|---|---|
| 11.99 | The paused node had woken in time to list its files. But its lease had then run out, so it was not up. | Began `index` on another node. | 1.54 |
| 12.22 | The node was up, as a new incarnation. | Cancelled `index`, and ordered copies of all the state. | 3.35 |
| 12.23 | The node's new listing. | Nothing, since the copies were under way. | 3.35 |

A node that restarts or comes late is *unlisted* until its listing arrives, and `take_back_owners` waits for that before it holds the node's state against the limit.
That rests on an unlisted node having no scratch files in the schedule's eyes. A restart made the schedule forget them. But this node had never been up in this turn, so its return was no restart, and the takeover's listing counted at once.

**Fix.** The schedule forgets a node's scratch files whenever the node becomes unlisted (`take_in` in `crates/scheduler/src/schedule.rs`). The recorded steps, replayed, now order no copy, and stay at 1.54.

**What did not work.** We had suspected the line of `take_back_owners` that passes over a region without an owner. The region had one throughout.
A sweep of pauses, takeovers and late listings found nothing in the simulation, where every node that answered a takeover was also up at its first step.

**Test.** `state_that_a_new_coordinator_saw_before_its_node_left_is_not_copied_past_the_limit` in `crates/scheduler/tests/simulation/waste.rs`, which reached 4.23 under a limit of 3.07 without the fix.
The simulation gained a lease that ends at a takeover, and listings that take time. `tests/cluster/jobs/test_short_pause.py` has the steps on a real cluster. It meets the case only by chance, and so runs only with `KESTREL_BY_CHANCE` set.

A wider sweep had 8,064 jobs of one to six regions, each with a limit 5% above the cost of a lost host. The fix took its overruns from 153 to 70.
Of those, 63 went once the simulation told of the live nodes before the receipts, as a real coordinator does. The other seven, at 1.76 for 1.70, are a pause and a takeover while the regions fetch their points. They copy no state, and belong with [single faults in small jobs](../measurements/limit-under-faults.md#one-fault-in-a-small-job).

**Cost.** Such a node's scratch files count only once it has listed them again, which took 0.01 s above. If that listing fails, its work is done again, as after any restart.
