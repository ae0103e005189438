# A shorter wait for the plan

**The problem.** On 400 machines nothing was routed for 35 to 41 s, and the planner's time grew faster than the cluster. These are the seconds of [the run with the sweep](../runs/1200m-400-machines-sweep.json.xz).

| Seconds | What ran | What it waited for |
|---|---|---|
| 0 to 7.7 | `sample` | Four nodes. |
| 7.7 to 12.0 | `survey` | 1.3 s of CPU time, and 2.8 s of new connections |
| 12.0 to 13.6 | `probe` | |
| 13.6 to 16.4 | `limit` | 0.2 s of CPU time, and new connections again, on another node |
| 16.4 to 22.4 | `scan` | |
| 22.6 to 34.8 | `plan` | 9 s of CPU time |

**None of the changes below has been timed on separate machines.** The gains are CPU times from one machine, or are read from that table.

## What each change gives

| Change | By itself |
|---|---|
| The early search for repeated ids waits until the shards are routed | About 5 s of `sample`, and four false verdicts of slowness |
| `limit` runs on the node of `survey` | About 2.4 s. One recorded job had them together by chance: 0.4 s in place of 1.5 to 2.8. |
| A row is scored only in the vicinity of its part | 1.6 CPU s of 7.6 at 400 nodes, and 13 of 25.5 at 1,000 |
| The draft is made beside the scan | `plan` falls from about 6 CPU s to 1.35. The gain is the shorter of the draft and the scan: 4 to 6 s. |
| A cancelled descent stops | The second and third attempts at `plan` went on for up to 7 s, on nodes that had shards to route. |

So `route` should begin at about 19 s. The floor for this design is four waves of calls and two gathers, about 10 s.

## The four slow nodes

Two jobs had the same four: 10, 190, 281 and 372. They are every 99th in the order of names, which is where the early search for repeated ids puts its four buckets.
Each gathers and sorts 34M ids on its only core, and its `sample` tasks of 0.02 s took up to 8 s. We had blamed cold disks, and then the coordinator.

Above 100M points the search now begins once `route` has ended, when no barrier is near. A replayed batch then fails its job after about a minute, in place of 15 s. The job's own check takes about three.

## The descent

It scored each row against every pivot, and made a table of all pairs of pivots in each step. Both grow as the square of the regions. Now a part lists its 128 nearest faces, again every 64 steps.
A row is looked for among the 96 parts nearest to its last, and a part's rows meet sixteen faces at a time, as two small matrix products. k-means does the same with 48.

We planned `ledger` at 3M points a node, with AVX2. The scan was that of 3M points, with its distances scaled to the full density. *Visits* are the regions that a ball touches, counted on a million other points.

| At 400 nodes | Visits | Busiest region | Forecast replication |
|---|---|---|---|
| Every pivot, as before (five samples) | 5.12 to 5.14 | 1.39 to 1.54 | 1.515 to 1.567 |
| The new code with every pivot (four) | 5.12 to 5.14 | 1.43 to 1.55 | mean 1.530 |
| **128 faces, 96 parts** (the same four) | 5.09 to 5.12 | 1.41 to 1.52 | mean 1.528 |
| 128 faces, 32 parts (the same four) | 5.10 to 5.12 | 1.35 to 1.47 | mean 1.543 |
| Half the effort, with 128, 64 and 32 faces (one) | 5.15, 5.15, 5.16 | 1.35, 1.47, 1.62 | 1.55, 1.57, 1.56 |
| A quarter of the effort (one) | 5.20 | 1.41 | 1.59, in two segments |

A hundredth of the visits costs as much time as halving the effort saves, and bytes too. So the effort stays.
The descent takes 0.6 to 0.8 µs a row, where its 128 × 24 × 2 multiplications and additions need about 0.15. The rest is gathering: a part has only 16 rows in a step.

These are CPU seconds of all the single tasks of round 0, on a crowded machine. Only the first two columns were timed side by side.

| Nodes | 400 | 1,000 | 4,000, without a scan |
|---|---|---|---|
| Before | 8.7 | 27 | 304 |
| With vicinities | 7.0 | 13.6 | |
| With the early draft too | 7.3 | 18 | 75 |
| Of which beside the scan | 4.8 | 13 | 11 |

At 4,000 the limit leaves 1,101 regions, and the planner makes three more drafts to find that count. One step is still quadratic: each part ranks all the others, in about 0.1 s at 4,000.

**A wrong guess.** Our first profile had no scan, and showed 28% in `sampled_beyond`. With a scan that is 5%.

## The draft beside the scan

Faces need only the sample and one rough radius. So from 32 nodes on, a stage `draft` makes the plan that would be tried first, with the radii that the sample suggests. `plan` forecasts it like any other draft.
It is dropped if the scan finds a typical radius that differs by half, as with tight groups that the sample cannot see, or if the planner wants another count of regions. That costs no more time than before.
At the full load the two radii differ by about 2%, to judge by the candidates of a recorded job. With a scan whose radii were much shorter, the early draft gave 5.103 visits and a late one 5.101.

| Option | Why not |
|---|---|
| Draft straight after `survey` | It would hold the core that `limit` needs, or `limit` would need new connections. At 400 nodes the scan hides nearly all of it anyway. |
| Route by the draft | `route` and `scan` want the same cores, so it gains only the 2 to 3 s of the forecast. Blocks that may be thrown away would need an account of their own. |
| A plan from `ingest` | It depends on k, the cluster and the whole dataset, and the night would wait for it all the same. |
| No `probe` and `limit` | The sample's nearest point has a rank of 9,000, so the scan could return a gigabyte. |

A new stage renumbered the later ones, and so redrew the simulation's jobs and their mirrors. Eleven of its tests then failed, several by passing the limit on replication after a fault.
`Stage::seed` keeps the old draws. **Those failures are still there to be found,** with other seeds: the worst came to 2.71 under a limit of 2.06, for a broken link in `resolve` or `finish`.

## The first shuffle does not need fewer files

`index` waits 8 to 11 s for 240 MB in 2,436 files. But `check-ids` reads as many files from the same 400 nodes in 0.6 s, and a node sends a result at about 53 MB/s. So the bytes take 4.5 s, and we take the rest to be new connections.
One file for each pair of machines could save at most 0.6 s, and a task's input would depend on where the shards lie.

## The prices

In the run with the sweep, the old prices forecast 29,400 CPU s for the home search and 60,900 for what follows. The job took about 34,000 and 57,000. So they were not fitted again.
