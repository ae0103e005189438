# Sketches along spanning trees, and other shorter codes

**The problem.** On 400 machines the full load's tasks wrote 190 bytes a point for each other, or 1.83, before any helper was paid. The aim was 1.80, and each byte saved pays for helpers.

**The outcome.** What crosses borders is 7 to 8% shorter, and no digest has changed. We *estimate* 1.75 for the full load, which was not run again here.
It costs about 1.2 µs for each sketch and 1 µs for each point, on a busy machine. That is a tenth of a job of 1M points, and by estimate 4% of the full load.
One of the changes needs a proof, and has [an entry of its own](cones.md). The rest send the same facts in fewer bytes.

*Dense* is 2M neighbouring points of `ledger` at the density of 1.2 billion, with hashed ids. In 32 regions it sends nearly the full load's mix.

## Each kind beside its floor

| Bytes a point | Full load, before | Dense, before | Dense, after | Floor, or the best that we found |
|---|---|---|---|---|
| The move home | 78.7 | 76.7 | 76.6 | A block is within 0.3 of its own best Gaussian. Mixtures or references would save 0.5. An id's 6.9 is its entropy. |
| The id check | 2.6 | 1.4 | 1.4 | A bit less for each halving of the shards |
| Sketches' vectors | 48.6 with the next | 43.4 | 37.6 | One tree for each whole run would save about 0.5 more. |
| Their radii and errors | | 4.0 | 3.9 | 6.3 bits for a radius, given its parent's |
| Refinements | 10.7 | 11.0 | 10.9 | Random bits. Two in five are for points that go no further. |
| Rough distances | 2.2 | 2.8 | 2.4 | |
| Details, without ids | 32.2 with ids | 34.3 | 34.4 | Random bits. The fewest whole points would be 0.69 as many. |
| Answers, without ids | 11.6 with ids | 8.7 | 7.1 | 17 bits for a distance, given its level |
| Ids in those two | | 10.0 | 10.0 | 9.3, for the ids that are listed in the end |
| Scores | 2.8 | 2.5 | 2.5 | About 0.5 less, on paper, with an adaptive code |
| **Replication** | **1.83** | **1.887** | **1.812** | |

That *after* has the cones, but neither the compact pieces nor the coarser corners below.

## Each change alone

| Change | Data, regions | Bytes a point |
|---|---|---|
| A spanning tree for each 1,024 sketches, in the index's order | Dense, 32 | −3.3 |
| Those 1,024 chosen by halving the run across its widest direction | Dense, 8 | −0.17 a sketch; −0.22 to −0.36 in runs of 4,000 to 14,000 |
| A radius guessed from its parent's, and from its number of children | Dense, 32 | −0.37 |
| Rough distances in an adaptive code | The same | −0.35 |
| An exact distance as its difference from the rough one, and likewise the count | The same | −1.2 |
| A neighbour named by how long ago it was last used | The same | −0.31 |
| A longer memory in the Gaussian model | The same | −0.07 in the move home |
| [Cones](cones.md) | The same | −2.1 |
| A coarser sketch for a point that is nearer to other borders | Dense 1M, 20 | −0.5, for about 4% more time in `match` |
| A light copy on the corners or the middles of cells | Dense, 8 | The copy from 17.0 to 16.2, with the same leads |

## The trees

Naming any near row as a reference costs about what it saves. But a run's order is free, and in a tree's own order a parent takes 1.9 bits. What makes it pay is the distance: not the plain one,
but the one that the coder charges, along axes where edges are uncorrelated and equally long. A point's best parent lies on its own sheet, even if another sheet is nearer.

| Bytes a sketch, in real runs of 2,500 to 12,000 | |
|---|---|
| A moving mean, in the index's order | 12.99 |
| The same in an order by principal axes; by whitened ones | 12.75; 12.65 |
| One tree, by the plain distance | 11.85 |
| By the covariance of the rows; of an earlier tree's edges | 11.60; **11.48** |

Prim's method takes time in proportion to the rows of a piece. Pieces of 256, 512 and 1,024 gave 12.59, 12.45 and 12.33 bytes on other runs, where the mean gave 13.30.
At 1,024 its inner loop is about a third of the coder's time, and is nearly all multiply-adds of 16-bit numbers. Rows of over 32 dimensions get no tree.

## On other data

Both builds ran on the same cores at once, one run each, and each pair has one digest. The forecast's error is that of the newer.

| Data, regions | Replication | The forecast's error | CPU seconds |
|---|---|---|---|
| `ledger` 2M, 24 | 1.669 to 1.612 | +2.7% | 78 to 89 |
| `encoder` 1M, 16 | 1.574 to 1.533 | +2.2% | 28 to 33 |
| `broad` 1M, 12 | 1.902 to 1.856 | +1.2% | 46 to 53 |
| `habits` 1M, 24 | 1.287 to 1.201 | **+5.4%** | 19 to 22 |
| `cards` 2M, 64 | 0.769 to 0.769 | +0.5% | 13 to 15 |
| A bell in 3 dimensions, 1M, 32; in 8, 0.6M, 12 | 1.212 to 1.192; 2.404 to 2.314 | +0.5%; **+4.9%** | 5.8 to 6.4; 15 to 17 |
| A sheet in 64 dimensions, 0.4M, 12 | 1.370 to 1.358 | **+4.8%** | 15 to 14 |

`cards` sends almost nothing, so its row shows the noise of the times, or other changes between the two builds. The last two errors were as large before.
That on `habits` was +2.0%: its sketches lose a third of their bytes, and the forecast takes one share off for all data.

## What gained too little

| | Result |
|---|---|
| Pulling the parent towards a moving mean | 0.03 a sketch, or a loss |
| A covariance from the last few edges, or from the parent's neighbours | At most 0.05 a sketch over the adaptive model |
| Ranks in a move-to-front list, for the neighbours ([patch](spanning-trees-move-to-front.patch)) | 0.07 a point |
| Fewer bits in the refinement of a fine sketch | 0.2 to 0.4 more |
| 256 levels, now that the answers reuse them | 0.06 less |
| Pricing a thin side's sketch at 1.5 or 2.2 | At most 0.3 less, and perhaps 4% off `match`. But `balance` would then change sides less readily. |
| A least error of 0.034 radii, not 0.026 | 0.25 less, for about 4% more in `match` |
| A lower floor under the model's variances, for the bot | 0.03 a point |

## What is left

None of these was built.

- **Larger shards.** Halving the blocks of the move home costs 0.64 a vector. So shards of twice the size should save about 0.8 a point with the ids, but double the memory of `route` and of ingest.
- **References in the move home,** by the trees' distance: 0.45 a point, for about 0.3 µs. A tree gains only 0.2 there, since it gives up the order of the ids.
- **Which end of a pair goes on.** On real pairs, a least cover has 0.69 of today's whole points, and 9% of them pair only with points that go whole the other way. But since [sides](shallow-pairs.md),
  only one region knows the shallow pairs. Telling the other, and sending again the sketches that it dropped, leaves about 4 bytes on paper, for another barrier.
- **Corners or middles for sketches too:** about 0.7 a point, on paper.
- **Fewer light copies.** In a run of the full load with four losses they took 9.9 bytes a point, and all leads 3.3. So we left the leads alone.

## Wrong guesses

- **That a move-to-front rank would take 5.4 bits, against 7.7.** A sample of 25 blocks said so, by their own entropy. In a whole job it took 7.4.
- **That fine sketches waste their refinement.** Nearly all of them go whole anyway.
- **That the move home, the largest item, had the largest gap.** A block's 1,250 points are too few to show the sheets that they lie on.
