# The sweep in the search at home

**The problem.** Once [the sweep](sweep.md) served joins, the search at home was half of a dense job's CPU time, and 25 of the full load's 87 µs a point.
A prototype had searched a whole region 1.7 times as fast as the walk through patches. We aimed at that, and at half of `99d274fb`'s CPU time for the job.

**The outcome.** With AVX2, a large region in one part is searched 1.1 to 1.7 times as fast, and one in 16 parts 1.1 to 1.25 times. Lists of 40 to 256 neighbours gain 1.4 to 3.5 times.
Both aims were missed. The prototype's gain came from testing each pair once for both its points, and a part cannot do that with the rest of its region.

## How it works

Each group guesses its members' radii from its own bytes, meets itself, and then meets the others in four rounds, nearest first. Two groups that both want neighbours meet once.
A candidate is measured in float32, and a member keeps its k least as 64-bit keys, in the room that will hold the lists. Near ties go to a small spill. The contract ranks what is left.

| Choice | Reason |
|---|---|
| The first radius is a guess, not a bound. | It needs no proof, and no exact distance. A member whose guess proves too short walks instead. |
| A member with over 1,000 + 16 k candidates walks too. | The prototype had special code for clumps. Both kinds together are 0.6% of `ledger`, and 0.1% of an encoder's output. |
| Keys are float64 bit patterns, a square above a position. | Inserting is `min` and `max` alone, for any k. They take no memory beside the lists. |
| A part is made into groups of its own, which the region's groups omit. | It keeps no state between tasks, so parts stay pure and even. |
| The region's groups are made by the second part that a worker searches. | One part does not repay them, and a region of several segments reads its index anew for each task. `match` then finds them made. |
| The pair's code is compiled for one way and for two. | A part meets other parts one way only. We did not time this by itself. |

## The figures

All are CPU µs a point on one thread of a crowded Zen 5, held to AVX2. The two columns of a row ran at once on one core, which repeats within 1%. Different rows cannot be compared, since the load
on the machine changed the same run by a factor of two. Each pair gave the same lists. *Dense* is a region of 2.2M or 2.0M points, as dense as the full load's. k is 20 unless it is given.

| Data | Walk | Sweep | Gain |
|---|---|---|---|
| Dense, whole | 17.4 | 12.7 | 1.37 |
| Dense, three of 16 parts | 24.6 | 22.2 | 1.11 |
| The other dense region, six of 16 parts | 18.4 | 17.0 | 1.08 |
| A central part alone | 30.1 | 24.0 | 1.25 |
| `ledger` 1M, whole | 15.7 | 13.8 | 1.13 |
| An encoder's 1M | 10.2 | 9.2 | 1.11 |
| `broad` 1M | 15.6 | 12.0 | 1.30 |
| Noise, 300,000 | 55.4 | 44.8 | 1.24 |
| 64 dimensions, 600,000 | 28.9 | 16.8 | 1.72 |
| `ledger` 1M, k of 1; 5; 100 | 6.2; 11.4; 115 | 6.0; 9.3; 44 | 1.04; 1.23; 2.6 |
| A region of 168,000, k of 20; 32 | 6.9; 11.0 | 7.9; 12.4 | **0.87; 0.89** |
| The same, k of 50; 200 | 50.8; 103 | 14.6; 72 | 3.5; 1.4 |
| An encoder's 50,000, k of 500 | 185 | 311 | **0.59** |
| With AVX-512: dense, whole; in parts | 12.8; 11.9 | 12.9; 14.5 | **0.99; 0.82** |

Whole searches include making the groups, and parts do not. Most rows predate cheaper offers, which gave another 4%: fixed arrays in place of pushes, and no branch in a limit's update.
`cards` has no patch that is swept. So the walk stays below 12 million coordinates (22 million for parts), with any kernel but AVX2, and above 256 neighbours. From 40 neighbours on it has no seeds, and there every kernel sweeps.

**A whole job.** 18.1M dense points in 8 regions, with default parts, ran once beside `68381c1c` on the same five cores. Both had the digest `bf3bb8d7` and a replication of 1.153 or 1.154.
It took 729 CPU seconds for 842. Round 1 took 368 for 500, but round 2 took **245 for 213**. The two jobs were in that round at different times, and round 3, whose code we did not touch, differed by a quarter the other way.
Replays of the same joins on one core had been level, at 25.0 µs a sketch. So we take it for the machine's load, but a quiet machine has yet to confirm that.

**Exactness.** A model that had not written the proof read it, and found no hole. Of twelve planted errors, the first tests caught eight. Two more tests aim at three of the rest, though we did not plant those again.
The last shortens by 0.02% the limit with which a shortlisted point walks through the patches that are not swept, and no test sees it.

## Why parts gain so little

These are counts for each point of the dense region, so the machine's load does not show. A *test* is one query against 16 points.

| | Tests | Tiles projected | Points sorted | Hits |
|---|---|---|---|---|
| The prototype, whole | 975 | 103 | | 43 and its seeds |
| Whole | 1,077 | 105 | 180 | 65 |
| Whole, with each group inside four patches | 1,267 | 108 | 201 | 69 |
| Whole, with each group inside one patch | 1,347 | 115 | 218 | 71 |
| The first of 16 parts, with those groups | 1,430 | 224 | 382 | 74 |

That part lies in a corner, and is about a fifth cheaper than the mean. So 16 parts make some 1.6 times the tests of one, and twice the projections.
**One part for the search would take about 50 of the full load's 76 CPU seconds a machine, where 16 take about 65.** Those are estimates. [Measured later](home-in-parts.md), one part takes 0.85 of the time. But no scout could then help a heavy or a lost region, and the pace could not be measured.

## What we tried, and dropped

- **Groups inside one patch.** A part is then nearly a set of groups, and tasks can share the making without any waiting. The first join that we timed lost only 3%, so we built it. But a border with many matches lost 15%, and the search at home made a quarter more tests. It differed only in calling k-means once for each patch.
- **Keeping what one part finds for the later ones,** in the worker's cache. We did not build it. With the region's groups, the first part would do most of the work. With groups inside patches, the counts promise a tenth.
- **A screen on fewer axes.** By a count in NumPy, 8, 12 and 16 leading axes pass 56%, 11% and 2.8% of the tests, where all 20 pass 1.7%. A linear bound on the other axes makes that 31% and 8%. A test of 12 axes takes 2.0 ns for 3.0, so with its second stage it would save a fifth of the tests' time, and the second set of limits would cost about as much.
- **The test's loop.** Two or four queries at a time, and two accumulators, changed nothing: 2.95 to 3.06 ns. Storing every result in place of a branch gained 3% at home and lost 2% in joins, so each tile now chooses by the hits of the one before.
- **Under 2% each:** groups of 0.5 to 1.4 times the root of the points, two to ten passes of k-means, bands of 3 to 16 groups, fewer renewals of the reaches, thinning the queries less often, prefetching their bytes, and 16 axes.
- **Scouts and other queries** still walk. They search one way only, which gains least, and would have to make the groups first. A scout's part takes about 1.2 times an owner's walk, after it has read its copy.
- **`index`.** Trading rows between leaves is 27% of building, and its dot products 15%. Taking 16 at a time would save about 0.3% of a job, so we left it.

## Sparse borders

Real calls of `match` in the two dense regions, with only one sketch in 5 or in 18. A *slice* is what one of 16 parts got of a sender.

| µs a sketch | Walk, slices | Sweep, slices | Walk, whole senders | Sweep, whole senders |
|---|---|---|---|---|
| One in 5, few matches | 19.6 | 16.0 | 19.8 | 13.3 |
| One in 5, many | 21.4 | 22.6 | 22.8 | 17.5 |
| One in 18, few | 29.8 | 32.3 | | 25.0 |
| One in 18, many | 41.8 | 56.2 | | 48.2 |

So the sweep wants a sender's sketches together, where the walk does not care, and the walk wins among few. A set now walks if it has under one query for 150 points, where it was 400.
Smaller blocks did not help. Omissions are not the trouble that we had thought: they apply only where a region sent a 64th of its points, and in a job of 64 regions such sets had about as many sketches or more.
The others are one set already. A set's omitted points are now looked up once for each group, and not for each batch, which had been about 8% of such a join.

## The floor

A test takes 22 vector operations and 12 loads, which is 6 cycles of a core, and took 3.0 ns alone on this machine. A whole search's 1,077 tests are thus 3.2 µs, and were 3.7 of its 12.7.
Measuring and offering candidates take 3.0 µs, and are bound by memory: about 90 cache lines for each point. Projecting, sorting and thinning take 2.6, and first touches of the lists' pages 1.4.
We *estimate* a floor of 6 µs for this design. No step is far from its own floor, so a large gain needs fewer pairs, and not a faster loop.
