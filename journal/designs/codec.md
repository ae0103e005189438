# Fewer bytes for each point that travels

## The problem

Replication must stay under 2.0, which is 208 bytes a point in 24 dimensions. The move home took 88 of them, the id check 8,
and each of a point's three or four sketches about 12. A byte saved on every point is worth 0.01.

## How it was measured

Each dataset of 30M points was cut by k-means. *Sketches* are the points of three of 64 regions that lie within 0.7 radii (3 on `cards`) of the bisector with
another region, in index order, on a grid of 1/16 to 1/8 of the median radius. *Blocks* are the points of one shard of 500,000, for each of 400 regions.
Choices were made on one seed, and this table is from another (`fashion` has only one sample, cut differently). Times are thread CPU
time to write and to read, with AVX-512, on a machine with four runnable threads to each core; they vary by a fifth.

| | ledger | encoder | fashion | cards | ns, on `ledger` |
|---|---|---|---|---|---|
| Sketch, before (Rice codes of the step from the last row) | 11.67 | 11.87 | 11.83 | 11.48 | 179 + 195 |
| Sketch | **9.98** | **9.44** | **10.29** | **9.81** | 166 + 146 |
| First 200 sketches of a list, before | 12.64 | 12.62 | 12.49 | 13.33 | 168 + 164 |
| First 200 sketches | 11.19 | 10.48 | 11.37 | 12.70 | 240 + 136 |
| Vector in a block, before (buckets and ranks) | 78.8 | 80.7 | 87.4 | 74.8 | 119 + 65 |
| Vector in a block | **69.6** | **74.3** | **72.7** | **66.9** | 345 + 173 |
| In a block of at most 100, before | 79.8 | 81.4 | 85.7 | 75.9 | 129 + 70 |
| In a block of at most 100 | 74.3 | 76.0 | 78.1 | 70.1 | 461 + 195 |

Packing costs about 0.33 µs a point more than it did. Connected data hardly notices, but it is about 8% of a job on `cards` (an estimate).

## What was chosen

One coder serves both. A moving mean is subtracted (`cells.rs`). A covariance, which both ends estimate from the rows so far, predicts each coordinate from the
earlier ones, sixteen rows at a time (`model.rs`). The errors go through a tabled ANS code with fixed tables (`ans.rs`). Whole vectors add the rank of each float
within its cell (`packing.rs`), and near duplicates are coded against the row that they repeat (`twins.rs`).

The options were first compared by their ideal code lengths, on samples:

| Option | Bytes | Kept |
|---|---|---|
| A moving mean in place of the last row | 1.0 less a sketch; none on `cards` | yes |
| The mean of the previous sixteen rows, which would vectorise better | 0.5 more a sketch; 1.3 on `cards` | no |
| Prediction from earlier coordinates | 0.3 to 1.8 less a sketch; 1.4 to 3.5 less a vector | yes |
| A scale for each row, learnt along its coordinates | 0.3 to 0.5 less a sketch; 2.9 on `cards` | yes |
| The nearest of the last 64 rows as a reference | 0.0 to 0.3 less a sketch; 1.1 on `cards` | no: a search for each row |
| A block in k-d order | 0.4 less a vector; 3.4 on `cards` | no: the order of ids saves 1.1 on each id, for less time |
| A transmitted model | about 140 bytes a run (an estimate) | no: the learnt one sends nothing |

No library's entropy coder was timed. The distribution changes with every symbol and sixteen are decoded at once, which the interfaces that we knew do not offer.

## The id check

Ids went as sorted quotients (`rounds/src/ids.rs`): 5.8 bytes for a random id in a shard of 500,000, and two bits for a consecutive one. Now each block takes
the shorter of that form and *fingerprints*, 48 for each id of the bucket. The bucket tells each shard which of its fingerprints collide, and only those ids travel whole.
On `encoder` 2M in 32 shards that took the check from 6.2 bytes a point to 1.7, and 0.07 µs a point as before. With 2,400 shards it would be 2.5, and 0.15 for
the blocks' headers (an estimate), for which buckets grow to 8M ids.

| Option | Verdict |
|---|---|
| The second pass reads state that `route` left. | It ties a task to one node, and a lost node repeats its `route`. |
| **It reads the shard again.** | Chosen. Either holder can. One process reads only the id column; a worker decodes the whole shard. |
| Fingerprints for every block. | Consecutive ids would cost 2.5 bytes, and a second pass. A bucket can hash the exact ids itself, so the forms can mix. |
| Collisions named by their place in the block. | About 0.2 bits an id less, for a second sort in the shard. |

An earlier attempt made four simulations miss their limits, and we found two causes. The simulation's model gave the second pass the size of the routed points.
And checks that filled both of a node's slots at a barrier held up its `match`, so a check now starts only on an idle node.

## The cost of a block

A block is one flat column of bytes; three list columns took a header of about 300. On `encoder` 2M in 128 regions, with scores:

| Kind | Blocks | Mean bytes | Bit streams in each |
|---|---|---|---|
| profiles | 12,175 | 563 | 0 |
| support | 14,550 | 10,418 | 3 for each grid |
| survivors | 11,449 | 276 | 0 |
| refinements | 11,449 | 3,691 | 2 |
| estimates | 10,780 | 1,207 | 2 |
| requests | 8,199 | 215 | 1 |
| details | 9,159 | 16,378 | up to 3 |
| answers | 8,936 | 6,432 | 5 or 6 |
| the three of the scores | 9,016 each | 620, 453, 200 | |

Every stream ended in 8 bytes of padding, so that a reader could always load a word. Now the reader keeps the last word apart, which it uses where its
test of the bounds used to fail. By the count of streams, that saves about 170 bytes for each pair of regions. A stream's parameters take 2 to 4 bytes, and the states of the
entropy code 20, and were left.

Most of the fixed cost is not the codec's. Arrow's header and alignment take 139 bytes of every block: 7.9 bytes a point in that job, and about 0.2 at 1.2 billion (an estimate).
It follows from the block's length alone, but without it a file would no longer be Arrow's.

## Wrong guesses

- That a sketch of data with 8 intrinsic dimensions would fall to about 7 bytes. At the scale of a radius, `ledger`'s neighbours lie on many different sheets, and no one covariance fits them.
- That ordering a block in space would matter. 1,250 points are too few to be near each other.
- That four interleaved ANS states would be fastest. Reading took 280 ns; one state for each lane, with iterators that the compiler could inline, took 155.
