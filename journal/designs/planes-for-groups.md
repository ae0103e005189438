# Planes for whole groups, and k-means leaves

At the full load the range join for sketches was 100,000 of 145,000 CPU seconds, and the home search 19,000. The aim was `ledger` 20M on 64 regions in 0.8 of the
CPU time of `9dd3fd9`, and as much gain in regions of 3M points. **The whole job missed: it takes 0.82 to 0.86.** The join takes 0.6 of its time in a large region, and 0.7 in a small one.
This follows [join-and-planes](join-and-planes.md).

Real calls to `Index::join` were recorded and replayed on one thread of a heavily shared Xeon. The variants in a row ran at once, pinned to one CPU, so compare only within a row.
**Nothing here was timed on an AMD processor.**

- `small` is one of 64 regions of `ledger` at 20M: 297,000 points.
- `large` has 2.8M points. It is one of six regions cut from three neighbouring trades of `ledger`, drawn as densely as at 1.2 billion. It has fewer neighbours than a real region of that job.

## The problem

A sketch in `large` met 1,870 groups' boxes and passed 560. Planes then tested 8,900 leaves, and 950 were sieved. We had guessed at twice as many tests. The sieve took 29% of the time on AVX2, at the limit of its
instructions. The work for each *visitor*, a query that passes a group's box, took 44%. So there had to be fewer of both.

## Options, counted in a NumPy model of `large`

| Groups | Leaves | Visitors by box | By a plane from 256 | Leaves sieved |
|---|---|---|---|---|
| k-d | 2-means (as it was) | 573 | 329 | 717 |
| k-d | k-means in each group | 573 | 329 | 645 |
| 2-means | 2-means | 1,071 | 305 | 637 |
| k-means | k-means in each group | 1,043 | 247 | 535 |
| k-means, in cells cut by 2-means | k-means in the whole cell | 1,400 | 267 | 452 |

Compact groups have looser boxes, so they pay only with planes. With planes, the box adds next to nothing: 235 visitors with both, against 247.

| Also modelled | Leaves | |
|---|---|---|
| Directions weighted by a group's covariance, or by its diagonal; means weighted towards near visitors | −1% at best | no |
| A sphere in place of the plane, centred behind the leaf | −2% in `large`, −12% in `small`, −8% on `encoder` | not built: a term more in every test |
| Clustering each group's visitors into blocks | −16 to −25% | not built: we estimate 20 ns a visitor, to save 7 |
| Blocks of 32 visitors, or of 128 | −14%, +16% | no: the fronts would double, or halve, by about as much time |
| Planes on the sieve's clamped bytes | +10%, before their rounding | no |

## What was built

- **Groups and leaves trade rows** (`layout/kd.rs`). Two parts swap rows until a plane between their means separates them, which keeps their sizes. Each group does so with its 10
  nearest, and each leaf with the 16 nearest in its cell, twice. The same step turns an oblique cut, in place of a sampled 2-means. Building takes 1.0 µs a point, where it took 0.5.
  Cells of 16,384 vectors or fewer do not trade with neighbours: on `cards` that cost more than it saved.
- **A plane between each group and each run** of 512 queries (`query/planes.rs`). The box is still tested first, but only until 16 of a run have passed, so separate clouds cost what they did.
- **Fronts in integers.** Radii are added in the sums' own 16 or 32 bits, and what that leaves out is added back once for each plane.
- **Visitors are gathered by transposing their rows,** not by compressing every column. A join's batch has 8,192 queries, which was 5% faster than 4,096 in `large`, and 1% in `small`.
- **Bytes span 1.45 of a group's width,** not 1.15. Compact groups clamped so many queries that 156 tiles passed the sieve on AVX2, against 38.

| µs a query | Visitors | Leaves | AVX2 | AVX-512 |
|---|---|---|---|---|
| Join, `large` | 585 to 294 | 830 to 609 | 41.0 to 23.6 | 35.3 to 21.4 |
| Join, `small` | 146 to 109 | 420 to 320 | 14.4 to 10.6 | 7.8 to 5.3 |
| Join, `encoder` region of 750,000 | 140 to 119 | 385 to 303 | 16.6 to 13.5 | |
| Search, `large` | 145 to 161 | 668 to 463 | 20.3 to 18.5 | 20.1 to 18.8 |
| Search, `small` | 84 to 86 | 495 to 332 | | 7.9 to 7.1 |
| Search, `cards` region | | 25 to 25 | | 2.1 to 2.1 |

The whole command beside `9dd3fd9`, one run each, at the same time and with equal digests. The newer build also has a stage more, `shrink`, and a dearer `measure`: about 1.2 µs a point on `ledger`.

| CPU seconds | Kernel | Before | After | Ratio | Ratio of `match` |
|---|---|---|---|---|---|
| `ledger` 20M, 64 regions | AVX2 | 1,584 | 1,305 | 0.82 | 0.76 |
| The same | AVX-512 | 1,150 | 990 | 0.86 | 0.76 |
| `encoder` 6M, 8 | AVX2 | 216 | 190 | 0.88 | 0.78 |
| `habits` 4M, 8 | AVX2 | 59 | 55 | 0.93 | 0.76 |
| `broad` 4M, 8 | AVX2 | 218 | 201 | 0.92 | 0.87 |

In that `ledger` job the sieve is now 21% of all CPU time, and the planes 15%. The largest cost outside the search is the walk that finds the regions a ball may reach: 5%.

## Built and dropped

| | Result |
|---|---|
| Sorting a join's queries | 5 to 12% of the join before its own cost, but 1% once the senders' leaves were compact |
| One radius for the four points in each lane of the sieve | a fifth fewer instructions on AVX-512, but over twice the tiles passed: a tie |
| Twice the trading passes, or twice a leaf's neighbours | 3 to 4% fewer leaves, for 0.3 µs a point |
| Regrouping leaves by their means after they have traded | no change |
| Each cell on its own axes | 22% more leaves |
| Trading with 16 products at a time | 5 to 9% of the building, not worth its code |

## Why `cards` became slower after `7134446`

It is not the search, whose kernels cost what they did. On 4M points in one process, the medians of three runs were 11.4 CPU seconds at `7134446` and 14.1 now. With points moved to their regions as plain floats,
it was 12.5. So 1.6 seconds are the entropy code in `crates/codec/src/packing.rs`, which buys bytes that `cards` does not need. Of the rest, 0.4 is in the later stages and 0.6 is spread over `home`.
Points now stay plain where the limit has room: see [against-9dd3fd9](../measurements/against-9dd3fd9.md).

## The tests can fail

Each change was planted alone, and the two tests of planes were run.

| Planted | Failed |
|---|---|
| The bytes' rounding left out of a front | yes, once the test had queries so near that no coordinate is skipped |
| 3% off the radii in a front; nothing added back for radii above their cap | yes |
| No cap, so that 16-bit sums may wrap | yes, once the test had queries far behind a cluster |
| A front that is not strictly below its points | yes, in a new test of a plane with no direction |
| A radius's product rounded down; nothing added back for a direction a little longer than its bound | **no**: they are smaller than the slack in the bytes' margin, and rest on their proofs |
