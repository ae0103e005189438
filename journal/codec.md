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

Ids are sent as sorted quotients (`rounds/src/ids.rs`): 5.8 bytes for a random id in a shard of 500,000, and two bits for a consecutive one. Hashing them first would cost the same for random
ids and lose the saving on small ones.

Short fingerprints were built too: a bucket tells each shard which of its fingerprints collide, and only those ids travel whole. On a cluster with 12 shards that took 1.5 bytes
an id, and would take about 2.5 with 2,400 (an estimate). It is not used yet. Its two further stages, one of them tied to the node that routed the shard, run just when the regions' long tasks are
placed, and with them four simulations of regions in parts missed their limits. The cause was not found.

## The cost of a block

A block is now one flat column of bytes, with an Arrow header of about 136 bytes; three list columns took about 300. With 160,000 pairs of regions and seven messages each, what is left is 0.13 bytes a point at 1.2 billion.

## Wrong guesses

- That a sketch of data with 8 intrinsic dimensions would fall to about 7 bytes. At the scale of a radius, `ledger`'s neighbours lie on many different sheets, and no one covariance fits them.
- That ordering a block in space would matter. 1,250 points are too few to be near each other.
- That four interleaved ANS states would be fastest. Reading took 280 ns; one state for each lane, with iterators that the compiler could inline, took 155.
