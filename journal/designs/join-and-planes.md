# The range join, and planes in place of boxes

The exchange asks a region, for each remote point, for all its points within the query's radius and all whose own radius holds
the query. There are two to four times as many queries as the region has points, so this join is the largest CPU cost of a job on connected
data. The aims were a join at 1.3 times the region's own search, and that search at two thirds of its old cost. **Both were missed.** The join
got 1.5 to 1.7 times faster than its first version. The search gained up to an eighth on `ledger`, and lost about 6% on `cards` with AVX-512 and on noise.

A [second round](planes-for-groups.md) later took the join to about 0.6 of these times in a large region.

Times are CPU µs for each query on one thread of a heavily shared Xeon, so compare them only within a row. Variants ran at once.

- `small` is one of 64 regions of `ledger` at 20M: 320,000 points, with a sixth of the queries that a real job sent it.
- `large` is one of 400 k-means regions of `ledger` at 1.2 billion: 2.8M points. It was drawn from the trades that give 93% of that region.

## The problem

The sieve was 43% of the search and ran at the limit of its instructions. The waste was geometry: a query of `ledger` passes the boxes of 400 to
700 leaves of 64 points to find 20 neighbours, and of 2,200 leaves when all 20M points are one region. The first join gave each group the longest
radius in it, and sieved over twice as many leaves as the search of the same region.

## Options, counted before any was built

Each count is leaves for each query, from a NumPy model with the true radii, on a region like `small`. Samples differ between the tables.

| Bound, in a search | k-d leaves | Leaves cut across their widest direction |
|---|---|---|
| Box | 507 | 1,023 |
| Plane, from the mean of 1,024 queries | 612 | 385 |
| Plane, from the mean of 64 | 409 | 227 |
| Plane, from each query (costs as much as the sieve) | 131 | 69 |

| In a join | k-d leaves | k-means leaves within k-d groups |
|---|---|---|
| Box, with the group's longest radius | 1,212 | 1,386 |
| Box, with the leaf's | 1,041 | 1,160 |
| Plane, with each point's own | 407 | 308 |

So planes gain most in the join, where they can take each point's radius off before they find the leaf's front. Others that were modelled and not built:

- **Cells that follow the sheets,** as each group's own principal axes. Boxes on those were looser (700 leaves against 467). Eleven such axes and the
  norm of the rest let only 95 points through, which would halve the sieve, but planes in that space pass 45% more leaves. On paper it was a tie.
- **k-means groups as well as leaves** save a further fifth to a third of the leaves, but triple the groups whose boxes are reached.
- **Directions weighted by the leaf's covariance:** 12 to 15% fewer leaves, for a matrix on each leaf. Diagonal or shared weights: 2 to 4%.
- **Each pair both ways.** Half the groups are skipped, but the rest are entered with the longest radius in them, which doubles them again. It
  would also stop a region's search from being split by position.
- **Tighter first radii.** With the true radii a search sieves 15 to 23% fewer leaves. We estimated that a first pass over near groups would cost nearly all of that.

## What was built

Groups are still cut across the cell's axes and tested by boxes. A cell whose groups spread in nine dimensions or more is *oblique*
(`layout/kd.rs`): its leaves are cut by 2-means, and ruled out by planes from each 64 of a group's visitors (`query/planes.rs`). Those 64 are less compact than a leaf, so the
gain is under the model's. The sieve gives each point its own radius (`layout/bytes.rs`). Batches have 4,096 queries, as a batch in a large region reaches
nearly every group and so reads the whole index from memory.

| | Leaves before | After | AVX2 before | After | AVX-512 before | After |
|---|---|---|---|---|---|---|
| Join, `small` | 837 | 315 | 20.2 | 12.0 | 11.7 | 8.0 |
| Search, `small` | 369 | 299 | 12.1 | 11.4 | 7.6 | 7.4 |
| Search, `large` | 524 | 503 | 27.0 | 23.7 | 16.3 | 14.1 |
| Search, `encoder` region | 513 | 419 | 11.9 | 11.1 | | |
| Search, `fashion` region | 312 | 309 | 12.8 | 12.6 | | |
| Search, `cards` region | 118 | 108 | 6.1, 5.9 | 6.3, 5.8 | 4.0 to 4.2 | 4.3 to 4.5 |
| Search, noise of 200,000 points, in ranges | | | 64 | 68 | | |

A join's query now costs about what a point's own search does. In `large` on AVX2 the sieve is 35%, the planes 20%, the groups' boxes 9%, and nothing else is over 7%.
What is left to gain is in the exchange: fewer queries, and a shorter support radius.

The whole command on 10M points of `ledger`, beside `7134446` and with the same digest, took 286 CPU seconds against 316 on one region. On 32 regions, with the new exchange, it took 459 against 485.

`cards` loses because nearly half its points fall in oblique cells where boxes did well. Requiring that a cell's groups keep 44% of its variance halved that loss, but
made the join on `small` 7% slower, so it was left out.

**Tried and dropped.** Fronts from 16-bit tiles were 13% slower than from bytes on `large` with AVX-512, and no slower with AVX2. Cutting on 32 coordinates in place of 16 saved 1% of the leaves,
and a larger sample for each direction 3%. Sorting a join's queries saved 11% of the leaves, about 4% of the time before the cost of sorting. On 4M connected points, k-means cells
were 3.4 times slower than planes across shared axes, and cells on their own axes 1.4 times.

**Wrong guess.** We expected half the leaves to mean half the time. A plane costs about what a box does, and the boxes, lists and merging around the sieve did not shrink.

## Far outliers

A query that is too far for a cell's frame had its reach in an f32. At 10⁸ one step of that is wider than a whole cloud, so each outlier measured every point: 36 µs for each
point of the index, against 1.7 without outliers. Now a query whose f32 bounds tie takes its k-th exact distance as a limit, and the far search works in f64 with only the slack
that rounding needs: 3.2 µs. Beyond about 10¹⁵ times the cloud's width the contract's own distances tie, and every point is still measured (8.8 µs at 10³⁰).

## 4,096 dimensions

One sum could overflow above 1,024: the bytes' squared errors, now measured in units twice as large. We thought that a far query's product with a box's corner could too, but no test
could make it, since a box holds at most 1,024 points. The other margins had room, and their comments now give the figures for 4,096.

## The tests can fail

Each change was planted alone.

| Planted | Test that failed |
|---|---|
| The frame's margin removed; 1% off each query's error | the join's property test |
| The frame's margin left out of a join's forward and reverse limits | the same |
| The bytes' rounding error left out of a front; 3% off the radii there; the sieve's allowance for radii halved | the planes' test, each time |
| No slack in the far search | the outliers' test |
| No guard where that allowance exceeds 16 bits | **none**: this rests on its proof |
