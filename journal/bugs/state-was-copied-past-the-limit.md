# Two passing faults had a region's state copied past the limit

**Found by** a developer, who ran an independent check's script for [one short pause](pause-paid-for-a-region-twice.md) on an overloaded machine.

**How it showed.** A job of 0.77 ended at 3.35: 0.77 for a rebuild, and then 1.00 for the index and 0.81 for the lists. Eight runs beside busy loops did not repeat it.
A random search of the simulation did, with two to four short faults in each of 3,000 jobs. The same steps then gave 3.35 on a real cluster of four nodes, in one run of three.
The owner pauses and loses its worker, its successor pauses in the rebuild, and the first is back before its worker is. The first run left no report, so we know only that its figure is the same.

**Cause.** A region's owner is given whatever state it lacks, with no look at the limit. The earlier fix looked only when a lost owner came back to a successor that could be read. Four ways led past that, and all are older than the audit of lost files:

| What happened | In the simulation, under a limit of 3.07 |
|---|---|
| The first owner returned while its successor was away, so a third node got all the state. | 4.23 |
| A region had left a slow node, which then paused. The copy failed, counted, and was made again. | 4.23 |
| The new owner paused during such a copy, so a third node got it. | 3.80 |
| A new coordinator found the index on one node and the lists on another. It had no projection yet, and so saw room for anything. | 3.23 |

A fifth case copied no state, and gave 3.68. A rebuild lost its worker, and was begun again in the same step, by a projection that did not count the lost attempt. The job should have waited for the first owner.

**Fix.** Every node whose state goes out of reach, or is found at a takeover, is held against the limit when it can be read (`note_state` in `crates/scheduler/src/schedule.rs`), and the budget is projected before that.
A region that must leave its owner goes to a node that holds its state, even one that is unfit just now, if the limit has no room for a copy (`holder_to_wait_for` in `regions.rs`). A lost worker has the budget projected again.

Of the 3,000 jobs, 13 had passed their limit by copies of state, at worst by 1.95. Now 5 do, at worst by 0.41. We read that one: its copy had fitted when it was made, and two more faults followed. Four runs on the real cluster ended at 1.54.

**Test.** In `crates/scheduler/tests/simulation/waste.rs`, one for each case: `an_owner_that_returns_while_its_successor_is_away_keeps_its_state`, the two that begin `a_copy_whose`,
`a_new_coordinator_holds_the_state_that_it_finds_against_the_limit` and `a_rebuild_that_loses_its_worker_waits_for_the_first_owner`.

**Cost.** A region may wait up to 20 s for the node that has its state. The mean time of the 3,000 jobs stayed at 10.2 s.
Two replays of the full load, with one late loss and with eight at random, gave the same time and replication as before.

**One more way.** After this fix, the first script still gave 3.35 now and then, if the paused host was the coordinator's too. That had [another cause](rejoined-host-had-its-state-copied.md).
