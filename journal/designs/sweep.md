# The sweep between clusters

**The problem.** `match` took 86 of the full load's 134 µs a point. Tuning the walk through patches had come to gain a tenth at a time,
because two thirds of a join went to boxes, planes and putting each query into each patch's frame, and only a third to testing pairs.

**The decision.** Large joins on data of many dimensions now find their candidates by a sweep (`crates/search/src/sweep`). Points and queries form
k-means clusters, each stored once as bytes. For two clusters, both are projected on the line between their centres, and tiles of 16 points are tested
against only the queries that reach them. The design came from a prototype in C++ that assumed 24 dimensions, coordinates near 1 and one thread.
[The search at home](sweep-at-home.md) followed, and that entry has more on sparse borders.

## What differs from the prototype, and why

| Choice | Reason |
|---|---|
| Lengths along the line are floats, not 16-bit fixed point. | The proof then has one kind of rounding. With everything else, the join is 5% slower than the prototype's. |
| One unit of length for a region, a power of two, with bounds on every scale and reach. | Nothing can overflow, at any size of coordinates. What does not fit the unit is left to the walk. |
| The sweep takes whole patches: large oblique ones, and the small ones beside them. | The index has already set apart bots, outliers and separate clouds, on which the prototype lost or needed special code. |
| A query with over 1,000 false candidates is handed to the walk. | That bounds the waste beside a knot of near duplicates, without a guess about the data. It took 26 of 1.1 million sketches. |
| The axes are as many as keep 95.5% of the squared distance between near points, up to 64. | `ledger` gets 20, which was 3% faster than 24. |
| Rows that lie 2.5 times as far out as their cluster's median make clusters of their own. | One would coarsen the bytes of a thousand. We did not time this by itself. |
| A call that finds the groups being made goes without them. | `within` joins from inside a parallel loop, where waiting could deadlock. |
| One algorithm over seven small operations on 16 shorts. | AVX-512 uses AVX2's for most, and NEON the portable ones. Neither was tuned, and NEON was not run. |

## Each change

One region of 2.6M points, as dense as the full load's, and its 1.15M real sketches from five borders, on one thread with AVX2. Each row is one run on a crowded EPYC,
and includes making the groups. From the second row on, the prototype ran at once on the same core. Every row found the same 8,104,920 pairs.

| | µs a sketch | Over the prototype |
|---|---|---|
| The walk | 21.9 | 1.8 |
| The first port | 19.4 | 1.6 |
| A group's radii are gathered once for a call, and its shells are bounded without reading its tiles; prefetches in k-means | 13.6 to 14.2 | 1.17 |
| Tiles and rows are prefetched; candidates wait in one list; four passes of k-means for six | 11.4 | 1.05 |

Gathering the radii for each batch alone had been 12% of the time, and the shells 5%. Among 750,000 points the walk took 9.0 and 6.7 µs, and the sweep 6.6 and 5.1.

## What gained nothing

- **Sizes.** Groups of 0.8 to 1.6 times the root of the points, and blocks of 0.35 to 0.9 of a group, differ by 4% or less. Batches of 8,000 to 100,000 queries differed by less than the runs did. Twelve passes of k-means lose 6%.
- **Sparse borders.** With one sketch for 127 points, the sweep is about as fast as the walk, and with one for 2,500 it is a quarter slower. Smaller blocks did not help. So a set of fewer than one in 400 walks.
  A job of 400 regions has many such borders, since each thin side's omissions make a set of their own.

## The wrong guess: calls

The first whole jobs gained nothing on dense data: `match` took 416, 403 and 401 CPU seconds, where the walk took 388, 382 and 368.
Calls were sized for the worst case beside a bot, where each sketch has 176 matches, and one process divides its memory among its tasks. A call then had some
9,000 sketches of each sender, which made every border a sparse one. In the replay, calls of 35,000 took 1.25 times as long as whole borders, and calls of 127,000 took 1.11.

A call is now sized for the usual case, and takes one sender after another. A join gives up once its matches pass an eighth of the memory, and the task then goes on with small calls.
Under a tight `--memory`, calls are still small: at 700 MiB, in regions of a million points, `match` took 16.7 s for 17.3, and the process 457 MiB for 403.

## Whole jobs

`kestrel knn` with AVX2 on an otherwise idle EPYC of 32 cores, three times for each commit in turn. The three jobs ran side by side, on 16, 8 and 8 cores, with 40, 24 and 24 GiB.
The new code also has [the cheaper passes](cheaper-passes.md), which do not touch `match`'s search. Digests and replication were the same in every run.

| Data, regions | `match`, CPU seconds | The job, CPU seconds | The job, seconds |
|---|---|---|---|
| 17.8M dense, 8: `99d274fb` | 438, 454, 511 | 1,147, 1,134, 1,227 | 86.7, 85.6, 90.4 |
| With the sweep | 252, 244, 257 | 953, 931, 949 | 68.0, 66.6, 66.8 |
| An encoder's 10M, 8: `99d274fb` | 94, 90, 93 | 345, 329, 336 | 48.4, 45.5, 47.1 |
| With the sweep | 55, 61, 62 | 290, 300, 288 | 39.7, 41.3, 40.0 |
| `ledger` 10M, 30: `99d274fb` | 208, 221, 235 | 490, 499, 520 | 73.4, 77.4, 79.9 |
| With the sweep | 169, 162, 161 | 441, 424, 431 | 65.0, 62.7, 62.1 |

So `match` is 1.8, 1.5 and 1.4 times as fast, and the jobs take 0.83, 0.86 and 0.86 of their CPU time. The aim is 0.5, and the home search is now over half of the dense job.
With the small calls, `broad` took 0.89 and `cards` 0.96, both within the runs' spread. They were not timed again.

**On a cluster.** Thirty hosts of one core on that machine searched 12M points of `ledger`, calm and with a host lost in round three. This also has all the new rules for notice, repair and restores, whose cost we did not time apart.
Its regions of 400,000 points gain least from the sweep. All twelve jobs had the digest `bd06cf43`, and the calm ones passed a quick `verify`.

| | Calm, seconds | One lost, seconds | Its CPU µs a point | Its replication |
|---|---|---|---|---|
| `99d274fb` | 30.5, 27.9, 28.8 | 33.5, 33.2, 33.2 | 47.0, 44.2, 46.5 | 1.51, 1.51, 1.50 |
| `3799f442` | 26.0, 25.2, 24.5 | 30.8, 30.2, 31.6 | 42.6, 42.0, 42.2 | 1.52, 1.54, 1.51 |

## The floor

A sketch of that region tests about 11,900 pairs. Sixteen take 25 vector operations, so at four a cycle and 3.5 GHz the tests need 1.3 µs, and projecting 2,750 members about 0.4.
We *estimate* a floor of 2.5 µs with the exact distances, so the join is 4.5 times above it. Tests are 28% of its time, projection 14%, k-means 10%, tiles 7% and sorting 6%.
Most of the gap is first touches of memory.

## Exactness

The proof is in `space.rs`, `cluster.rs` and `pair.rs`. A model that had not written it read it line by line, and found no hole, but three comments that were not quite true.
It planted 38 errors in the margins. The first tests caught 26, and four more tests catch another ten. The last two remove spare margins, of which by its reasoning neither can lose a pair alone.
With `KESTREL_SWEEP=1`, 119 fuzzed jobs on three kernels, 368 radius searches and a fault seed with scouts and notice were all exact. It did not confirm that the cluster's tasks swept.
Those runs came before the change of calls. Another model read that, and found only the late count of matches below.

## Open

- The groups take 60 bytes a point beside the walk's tables, and the planner's model of memory does not count them. They take the room of a part's lists, which `match` does not hold.
- The planner's prices are those of the walk, and the direct exchange still makes small calls.

Two faults that were open here are mended. A query with under 256 candidates added its matches to the total only when its batch ended, so 56,000 sketches of 170 matches each could take 170 MB where 32 were allowed.
They are now added every 256 queries. And making the groups, which takes two seconds, could not be cancelled.
