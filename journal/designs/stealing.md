# One region on each node: stealing, moving and rebuilding

[Owners and helpers](owners-and-helpers.md) and [the budget](replication-budget.md) have since replaced the keepers, the anchors and the allowance.

**The problem.** To stay under 2x, connected data gets one large region for each node. Then nothing evens out by itself.
On 160 nodes the busiest worked 3.5 times the mean, the nodes were busy 24% of the time, and `status` said that 0.92 s
were left with a minute and a half to go. On 24 nodes, one death in round three added 47%.

**The choice.** A region's two searches are cut into parts, and a part runs only on a node that holds the region's index.
The schedule's one new decision (`crates/scheduler/src/stealing.rs`) is which copies of an index to order. Stealing from a late
region, rebuilding a lost one on many nodes, and leaving a slow node are all that one act.

| Option | Why not, or why |
|---|---|
| A thief reads the index from afar, and caches it | Whether a read counts would depend on what a cache evicted, so the limit could not be kept. Not built. |
| Deal a lost region's points again, as a small job | It costs one region's bytes in place of one for each thief, but needs a second plan and exchange inside the first, and changes the files that living regions have already answered. Not built. |
| **A store copies the index, and the thief becomes a holder** | The cost is known when the copy is ordered. The copy serves the next stage too, outlives its writer, and is found by a new coordinator. No task waits in a slot for it. |

Ten times a second, the schedule estimates when each node will end, gives help to the last one again and again, and cuts
that plan where time saved most exceeds the price of the bytes. It orders only the copies whose thieves are about to
fall idle. Healthy regions leave a reserve under the limit for the loss of a host.

## What the simulation showed

`tests/simulation/parts.rs`, 24 regions of 16 parts on 24 nodes, in simulated seconds. A region's work is assumed to be 75%
searches. These are figures of a model.

| Case | Seconds | Replication |
|---|---|---|
| Undisturbed (86% busy, peak disk 6.1 times the input) | 77 | 1.60 |
| One region thrice its forecast: no room; a limit of 1.9; no limit | 197; 147; 111 | 1.60; 1.67; 1.94 |
| A node lost in round three: a limit of 2; no limit | 102; 100 | 1.95; 2.06 |
| A node at a tenth of its speed, from four moments, no limit | 84 to 91 | 1.74 to 2.26 |
| A hung worker, likewise | 85 to 91 | 1.79 to 1.88 |

**What is left is serial.** A lost region is indexed and sketched by one node, and that node then runs the light stages of
two regions while all the others wait at each. With the proportions of the full load (80 nodes, one lost, regions within 25%
of their forecast):

| Regions | Limit (forecast 1.6) | Undisturbed | One lost in round three |
|---|---|---|---|
| 80 | 1.75 | 453 s, 1.60 | 581 s, 1.70 |
| 79 | 1.75 | 453 s, 1.60 | 555 s, 1.70 |
| 80 | 2.0 | 424 s, 1.78 | 531 s, 1.92 |
| 79 | 2.0 | 421 s, 1.81 | 500 s, 1.95 |

So a planner that wants a cheap death should leave one host without a region.

## Wrong guesses

| Guess | What happened |
|---|---|
| A node with nothing ready is idle. | Nodes that were ending their own index looked idle, and stole from the first to finish: replication went from 1.6 to 2.8 for 3% of the time. The parts that a running task will unlock now count. |
| A task at twice its peers' time is stuck. | A region of thrice its forecast looked like a stuck node. A worker that has its usual share of a core is now given time, as a second attempt would do the same work. One that uses no CPU and waits for no peer is stuck after 4 s, however long its task. |
| Spend the room as it is useful. | The first search took all of it, and its thieves could not afford the small files for the second: a late job took 164 s, and 131 s once room was kept. |
| Spare copies of small files still help. | They added 0.19 to every job, and saved about 6 s of 100 after a death, since a rebuilt region needs its searches anyway. Jobs with parts have none. |
| A region's parts are equal. | On `ledger` 8M in 8 regions only 56 of 128 `match` tasks had mail, and the longest took 31 CPU s against a mean of 8. Receipts now give the bytes for each reader, and the longest starts first. |
| Whoever holds most state should run the next stage. | Regions went back and forth between two holders. Each now has one keeper. |

## On real clusters

`tests/cluster/jobs/test_stealing.py` and the parted seeds of the promise check steal, move and rebuild on real clusters.
A first run, `ledger` 8M in 8 regions on 8 nodes, shared its machine with a load of 180, so only its CPU times and bytes mean
anything: the searches were 87% of round one's work on regions and 86% of the later rounds', and peak disk was 7.0 times the input.

Later, the same data with default settings and `--scores` (8 regions of 5 parts), one run of each, under a load of about 60 on 32 cores.
The first was verified, and all had its digest.

| Case | Seconds | Busy | Replication |
|---|---|---|---|
| Undisturbed (straggler ratio 1.06, peak disk 6.0 times the input) | 85 | 66% | 1.61 |
| A node killed in round three | 133 | 44% | 1.85 |

The death added 57%, far from the aim of 25%. Rebuilding took 26 s, with room for few copies when each costs an eighth of the input.
The light stages then took 34 s in place of 15, with one node running two regions. From a fifth of the way on, the time left
was 0.60 to 1.03 of the truth, but for one reading of 0.34 near the end. 24 nodes have not been timed.

## Disk

Scratch was once deleted when all files passed nine times the input, however empty the disks. With long lists, one death
in round three then repeated every `route`. Now receipts tell each disk's free space, and only a node that may run out
gives up what a recovery would read. A state file is deleted early if all that was made from it lies on the same node,
since a fault that takes those takes it too.
