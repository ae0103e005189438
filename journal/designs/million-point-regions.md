# Regions of a million points

**The problem.** A job of 30M points of `ledger` on 30 hosts gained less from [the sweep](sweep.md) than denser jobs did. We guessed that the small stages had become its bottleneck.

**The outcome.** The guess was wrong: `search` is 56% of such a job's CPU time, and `match` 14%. The search now takes 6% less, and the job 3 to 4% less. Regions of 500,000 to 900,000 points, which used to walk, gain more.
No other stage was changed. **Nothing here was timed on a cluster.**

## Method

The *twin* is 4.4M neighbouring points out of 30M, in 4 regions of 16 parts, with scores. It ran in one process on one thread, with AVX2, on a crowded Xeon.
It has few borders, so it understates the exchange, and no store, so it leaves out the transport. Single changes were timed on one region's index, with the variants at once on one core. All gave the same lists.

## Where the time goes

CPU µs a point, before the changes. The floors are estimates from [two](home-in-parts.md#the-floor) earlier [entries](cheaper-passes.md#floors), for the full load.

| Stage | Cost | Floor | Its largest piece |
|---|---|---|---|
| `search` | 13.4 | 6 | The pair's kernel, over half |
| `match` | 3.4 | | The same. Passes over all the radii, in each of 16 parts, are about 0.4 |
| `index` | 1.3 | | Ordering each patch, 0.6 |
| `scan` | 0.9 | | Dot products, 0.5 |
| `finish` | 0.75 | 0.5 | Nothing stands out |
| `route` | 0.7 | | Packing |
| `profile` | 0.65 | | The walk for 16,384 points, at 40 µs each |
| `sketch` | 0.6 | 1.7, with far more pivots and sketches | The walk through the pivots |
| The scores | 0.55 | | Nothing stands out |
| `measure`; `answer` | 0.4; 0.27 | 0.5 each, with more sketches | |
| `shrink`; `merge` | 0.17; 0.16 | 0.2 each | |

Across stages, copying is 2.5% of the job, zeroing 1.1%, page faults 0.5% and checksums 0.2%. No caller of the copies has over 0.3%.

## What changed

| Change | CPU µs a point of `search`, by itself |
|---|---|
| **An index that stays in memory makes its groups in the first part.** Two or three parts used to walk. | 13.1 → 12.1 with 1.0M points; 12.3 → 11.5 with 590,000. About 0.07 of that is tiles, which `profile` builds anyway. |
| **Parts are swept from 12 million coordinates,** as whole searches are, and not from 22. | 13.1 → 12.3 with 590,000 points |
| **The second and third rounds go in bands,** as the last does. A group is then fetched once for all the band's meetings with it. | 15.4 → 14.7 and 15.1 → 14.9 in two regions; 10.3 → 10.0 in one part |

All three together, on other data in 16 parts, with the making of the groups:

| Points | Before | After |
|---|---|---|
| `ledger`, 590,000 dense ones | 13.7 | 11.7 |
| `ledger`, 520,000 thinner ones | 14.8 | 12.3 |
| `encoder`, 520,000 | 10.1 | 8.9 |
| `broad`, 520,000 | 16.3 | 12.2 |
| `habits`, 520,000 | 7.9 | **8.4** |

A builder that runs just one part of a lost region now makes the groups too. Such a part takes about 0.4 s longer at this size, and its `match` is then swept. We did not time a rebuild.

CPU seconds of the twin, before → after. The first three pairs ran at one time, each on a core of its own. The others ran one after another, on two cores that changed sides.
Every run had the digest `390abbc2` and a replication of 0.935.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| The job | 109.5 → 106.6 | 110.2 → 106.8 | 109.8 → 106.7 | 97.6 → 95.2 | 106.9 → 101.7 | 98.4 → 94.2 |
| `search` | 62.8 → 59.0 | 62.7 → 59.0 | 62.6 → 58.9 | 53.4 → 49.6 | 59.1 → 56.0 | 53.6 → 50.1 |
| `match` | 15.7 → 16.8 | 16.0 → 16.9 | 15.5 → 16.4 | 14.7 → 16.0 | 15.2 → 14.1 | 13.2 → 13.3 |

`match` does the same work as before, and a profile of the fifth pair showed none added. We take its differences for the machine's load, since the two versions reach it at different times.

## What gained nothing

- **`profile` as a search of the index's own points,** with seeds, or without arranging its queries: no faster.
- **Sweeping a region of 350,000 points:** 3%, which is too little to trust on other data.
- **Bands of 64 or of 8 in the last round** lost 4% and 3%.
- **No third round** gained 2%, which is half of what bands gain there.
- **Under about 2%:** one or two passes of k-means for a part's groups, and two for the region's; groups of 1.25 to 1.5 times the size; no prefetching of a group's rows. A part's groups of 0.6 times the size lost 7%.

## Not done

- One part in place of 16 took 10.7 µs for 14.2, before the changes. [Parts stay](home-in-parts.md), for the sake of scouts and rebuilds.
- Each part of `match` decodes the region's radii again. Keeping them would save about 0.6% of the twin, and hold 8 bytes a point that the plan does not count.
- With AVX-512 the search at home still walks. We did not time that again.
