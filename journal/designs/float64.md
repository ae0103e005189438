# Float64 in memory

## The problem

The engine searches float32. Given float64, which is NumPy's default, `kestrel.knn` refused even `[[.1, .2]]`, and the transformer rounded without a word.
For positions in metres from the Earth's centre, within one building, 73% of the transformer's lists were wrong: float32 steps by half a metre there.

## The choice

The float32 index fetches `k + 2 + k / 64` candidates among the rounded points. They are ranked by the contract's sum on the float64 values. A row is
proved if its last candidate lies beyond anything that rounding could have made of its k-th distance. `crates/search/src/float64/rounding.rs` has the proof.

| What defeats that | The cure |
|---|---|
| A common offset | Subtract each axis's median before rounding. |
| Values beyond float32's range, at either end | Scale by a power of two, also from a median. |
| One sentinel such as 1e300, which would flush all else to zero if the largest value set the scale | Clamp it. Clamping moves no points apart, and the proof needs only that. The error is bounded by the query's own norm, so the sentinel fails alone. |
| Masses of equal vectors | Index each once, and expand it by id while ranking. |
| Ties beyond the candidates, as on a grid of tenths | Search again for four times as many, within the distance already known. |
| Clusters far apart, each of which rounds to a point or a few | Halve the failed queries until one centre suits a group, and index the points around it again. |
| Squares that overflow or underflow, and whatever is left | A kd-tree on the float64 values, whose boxes know their lowest id. It needs no margin, since rounding never reverses an order. |

The whole search is one task, in place of `home`. It stores the same rows, so the digest, the report and the scores come from the existing code.
Cosine needs none of this: the contract rounds the unit vectors, so it is enough to divide the float64 values by their own norm.
An integer beyond 2^53 that float64 would change is refused. scikit-learn's validation had been converting those for the transformer.

These were considered, and not built:

- **A whole float32 job for more neighbours, ranked in NumPy.** It would bring regions and spilling with it. But each retry would be a job, the transformer holds an
  index and runs none, and the scores would come from the wrong lists.
- **Ranking inside the job, as rows are written.** Regions have by then noted which foreign points the scores need, and shards have merged points that only round alike.
- **The kd-tree alone.** It is nearly brute force in many dimensions.

## What it costs

`bench/float64.py`, k = 20, on three cores of a Xeon at 2.8 GHz with AVX-512, at a load of 70 to 160. CPU seconds, the least and the most of three turns.
The points are a Gaussian of at most six dimensions, turned into the full space.

| Points | Dimensions | float32 | float64 | Ratio of the least |
|---|---|---|---|---|
| 1,000 | 3 | 0.010 to 0.165 | 0.007 to 0.008 | 0.7 |
| 1,000 | 24 | 0.014 to 0.027 | 0.008 to 0.009 | 0.6 |
| 1,000 | 384 | 0.071 to 0.154 | 0.037 to 0.096 | 0.5 |
| 100,000 | 3 | 0.18 to 0.25 | 0.24 to 0.29 | 1.35 |
| 100,000 | 24 | 0.37 to 0.46 | 0.53 to 0.54 | 1.45 |
| 100,000 | 384 | 6.0 to 7.9 | 6.9 to 7.4 | 1.14 |
| 1M | 3 | 1.29 to 1.62 | 2.23 to 2.42 | 1.73 |
| 1M | 24 | 3.9 to 4.7 | 5.8 to 6.9 | 1.47 |
| 1M | 384, one turn beside other tests | 143 | 129 | 0.9 |

Small inputs gain because nothing is planned. The worst of these, 1M in 3 dimensions, began at 2.08 (2.38 against 4.96 s, at a higher load). A fifth of its profile was the kernel
zeroing pages for two full sets of lists, and 7% was insertion. Batches of one row group a thread, and appending a candidate that comes in order, brought it to 1.73. They were timed only together.
Much of the rest is cache misses on the caller's rows: with the input sorted in space, the first version took 2.3 to 2.5 s of user time for 3.1 to 3.2.
A copy in the index's order would gain that for 8 more bytes a coordinate, and was not made.

Hard shapes, as the ratio to float32 points of the same shape without the offsets, the least of two turns:

| Shape | 200,000 in 3 dimensions | 100,000 in 24 |
|---|---|---|
| Noise in every dimension | 1.7 | 1.04 |
| An offset of 1e9 | 1.6 | 1.4 |
| A grid of tenths | 1.5 | 1.6 |
| Half the points zero | 1.5 | 1.7 |
| Two clusters 1e9 apart | 3.7 | 2.3 |
| A hundred such clusters | 3.8 | 8.4 |

**A wrong guess:** that the boxes' lowest ids would be enough where every square overflows. A depth-first walk meets the low ids by luck, and 25,000, 100,000 and 400,000 points
took 1.0, 7.4 and 64 s. Bounding the ties by the k lowest ids first made that 0.3, 1.2 and 8.5 s.

## What is still slow

- **Points that do not fit `memory`** are indexed in blocks, and each block is searched for every query. 500,000 in 24 dimensions took 3.5 s with no limit, 16.6 s in 256 MiB and 20.7 s in 128 MiB,
  where float32 took 2.5, 3.8 and 4.5 s. The peaks beside input and result were 513, 151 and 114 MiB. The time grows with the count of blocks. Blocks cut in space would mend that in few dimensions.
- **Queries that lie a billion times the points' spread away from them all** tie under any rounding, and end in the tree. This was not timed.

## Scores beyond float32's range

Scores are computed from the stored float32 distances. At a scale of 1e-50 those are all zero, and at 1e45 all infinite, so the top outlier was whichever had the lowest id.

| Option | Outcome |
|---|---|
| Refuse all such points | Simple, but the default score is well defined there. |
| Store scaled distances, and scale them back | The digest is made from the stored rows, and the scale is not known until the search has ended. |
| **Search again on points scaled by a power of two, and take only the scores** | Chosen. The default score is made of ratios and of ranks by leading bits, so it is the same to the bit. Ordinary data pays one pass over its k-distances. |

A stored zero may be true, so such a row is compared with its last neighbour. If the second search gives other lists, float64 itself lost the squares, and the job is refused.
So is `k-distance`, which is a float32 distance, and `lof` at the large end, since its guard of 1e-10 does not scale. At the small end that guard makes every factor 1, as in scikit-learn.
Values that float32 holds keep the scores that a file or a cluster gives them.

## Verifying it

`kestrel verify` rounded every file, and so called a right result wrong. The report now says when the values were not rounded, and earlier reports rightly lack that.
Accepting either reading for every result was the other option, but it would pass a search that had rounded by mistake. Only a result without a report gets both.
Three parts of the brute force had assumed float32: its filter by matrix product overflowed, as did its norms for cosine, and it took a distance of zero for a tie that ids decide.

## How we know

`tests/local/test_float64.py` compares every row with brute force over eleven shapes. With a tenth of the margin planted, four of them fail at the default twenty examples each.
