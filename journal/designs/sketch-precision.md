# Less work and fewer bytes for each sketch

**The problem.** The full load exchanges 206 bytes a point against a limit of 208, and two thirds of its CPU time is `match`. The aims were 187 bytes, and 0.8 of the CPU time of `08b52fe`.
[Sides](shallow-pairs.md) took 14% off `match`, but added about 3 bytes.

**The outcome.** `match` takes about 0.74 of its time at `08b52fe`, and the bytes that cross borders fall by 3 to 4% in few regions. **The aim for bytes is probably missed,** and that for time is not shown:
nothing larger than 3M points was run. See [the outcome](#against-08b52fe).

All times are CPU seconds with AVX2, on five cores of a shared Xeon. Stages that did not change varied by a tenth when run side by side, and by up to 40% when run minutes apart.
So most choices were made by *work*, a weighted count of the join's visitors, sieved leaves, hits and candidates. *Dense* is one trade of `ledger` at the density of 1.2 billion points.
The variants of a table ran in one process, task by task in turn, and gave one digest.

## Each change alone

| Change | Data, regions | Bytes a point | Time |
|---|---|---|---|
| Omitted points pass neither the screen nor the sieve | Dense 1M, 24 | the same | `match` 13.3 to 11.2; work 0.89 |
| An error that grows with the gap | The same | −0.85 | 11.2 to 9.8; work 0.81 |
| Three bits in a refinement, not four | The same | −0.53 | the same |
| The side that sends fewer is thin | The same | −1.5 | work 0.97 |
| A region's longest support radius × 1.3 | `encoder` 1.5M, 24 | −1.3 | 11.6 to 12.4 |
| Also each border's × 1.2, with sketches no coarser | The same | −1.9 | 11.6 to 11.7 |
| Equal sketches are moved together, so that they are counted and share a search | Dense 1M, 24 | −0.22, beyond those that were adjacent | the same |
| An arithmetic code for flags | Dense 1M, 64 | −0.31 of the survivors' 0.62; about −0.4 in the other lists, by their entropy | not timed alone |
| Refinements and details in float32, with `power_of_two` inlined | `ledger` 1.5M | the same | their share of a job's profile from 2.2% to 1.0% |

Two changes were not timed alone. `shrink` and `merge` now measure only the far end of a home list, where measuring and sorting were 1.8% of a profile.
And a near duplicate's refinement and details are its differences from the point before it, which a test holds to a tenth of its bytes.

## How fine a sketch should be

We sent every sketch on each of five grids, and counted what each one cost its receiver. Its *gap* is its depth as a share of its radius, plus the other side's depth if it meets only unsent points.
These are dense 1.8M in 40 regions; `ledger` and `encoder` gave nearly the same. Bytes are those of the sketch and of its refinement to one fixed grid. The typical radius is 0.49.

| Sketches | Gap | Survive at an error of 0.012; 0.046; 0.093 | Bytes | Work |
|---|---|---|---|---|
| From the thin side | under 0.27 | 97%; 98%; 99% | **23.6**; 24.0; 24.5 | **7.3**; 10.6; 18.0 |
| | over 0.54 | 23%; 38%; 59% | 18.7; **16.5**; 18.2 | 2.4; 3.2; 5.2 |
| From the full side | under 0.71 | 21%; 40%; 63% | 18.6; **16.7**; 18.9 | 2.6; 3.6; 5.9 |
| | over 0.95 | 0.4%; 1%; 4% | 17.3; 11.8; **9.7** | 1.2; 1.6; 2.5 |

No bit travels twice, so a sketch that will survive can be fine for nothing, and those are the ones whose searches are long. Hence `sketch_error`.
One error for all must trade: 0.08 in place of 0.11 took a fifth off `match` and added 0.65 bytes, and 0.16 saved 0.45.

It costs where shallow sketches seldom survive. On `habits` 2M in 24 regions, sketches went from 8.5 bytes a point to 10.9, and replication from 0.96 to 0.98, in the same time.

## Balance by sides

`ledger` 1.5M in 64 regions, each taken for a host.

| `balance` may change | Sketches a point | Their bytes | The busiest region's work in `match`, over the mean |
|---|---|---|---|
| Nothing | 4.29 | 58.5 | 1.88 |
| The rule, as before | 4.63 | 62.0 | 1.44 |
| The side | 4.29 | 58.9 | 1.75 |
| **Both** | 4.34 | 60.1 | **1.36** |

So the extra sketches stay, but are 1% where they were 8%. The report does not give their count.

## What gained nothing

| | Result |
|---|---|
| Sorting each run of sketches into leaves of its own | 1 to 4% less work, 0 to 0.5 more bytes, and half as much time again in `sketch` |
| Two bits in a refinement | 0.4 more bytes than three |
| Support radii × 1.6 | 1.8 fewer bytes than × 1.3 at five sketches a point, for 9% more work |
| Errors about 1.3 times as large | 1.35 fewer bytes there, for 9% more work |
| Pricing the thin side's sketches at 1.6 | 2% less work, and 1.1 more bytes |
| Merging short runs into a neighbouring grid | Under 0.05 bytes |
| The codec's memory, priors and limit on influence | Under 0.1 bytes |
| A search's first reach from 8 or 16 leaves; other widths of screen and sieve | Within the noise |

## Floors

| Kind | Bytes | Floor |
|---|---|---|
| A sketch's vector | 9.9 to 10.4 by an ideal Gaussian code in the index's order | 8.9 to 9.2 against its parent in a minimum spanning tree, and about 0.25 for the tree. That is about 3 bytes a point at the full load, but needs a neighbour graph of each run. A greedy tour gains 0.1 to 0.4. |
| Radii and errors | 1.13 a sketch | 1.13 |
| Refinements and details | The bits of the floats | The same. Only fewer whole points would help: see [fewer-bytes](fewer-bytes.md#which-end-of-a-pair-goes-on). |
| Ids in details and answers | 10 a point | The same, for hashed ids |
| All lists of numbers and flags | 1.2 a point over their entropy | About 0.5 of that is left, in Rice codes. |

The times are µs for each point of `ledger` 1.5M in 16 regions, before the change to `shrink` and `merge`. Each floor is an estimate: the time that the profile gives to the stage's inner loops.

| Stage | µs | Floor | Those loops |
|---|---|---|---|
| `home` | 8.1 | 4.1 | Screen, sieve, planes and tiles |
| `match` | 7.7 | 4.7 | The same |
| `sketch` | 1.3 | 0.7 | The walk, and the entropy code |
| `measure` | 1.3 | 0.3 | Decoding, and one distance for each candidate |
| `answer` | 1.1 | 0.3 | The same |
| `shrink`, `merge` | 0.6 each | 0.15 each | Distances of the home lists |
| `finish` | 1.0 | 0.5 | Those, and encoding the rows |

The later stages have no peak left: after those loops, no function is 0.8% of a job.

## Wrong guesses

- **That a point's bound would tell how far off it is.** The walk stops early, so nine bounds in ten are zero. The depth tells it.
- **That the thin side does half the work on any border.** It saves in proportion to what it sent. With a half, `balance` believed in 1.14 of the mean where `match` had 1.78.
- **That the mask already kept omitted points out of the search.** It kept them out of the planes alone.
- **That the forecast would follow the codec.** It sized one vector by writing it eight times, which are now near duplicates, and fell by 0.26.

## Against `08b52fe`

`kestrel knn`, with both builds on the same cores at once, one run each. Every pair has one digest. The older build's last stages ran alone, which favours it.

| Data, regions | `match` | The job | Replication |
|---|---|---|---|
| `ledger` 3M, 24 | 48.1 to 36.2 | 114.3 to 101.7 | 1.574 to 1.539 |
| `encoder` 1.5M, 16 | 14.9 to 11.0 | 43.4 to 40.8 | 1.563 to 1.541 |
| Dense 1.8M, 12, with row numbers for ids | 28.9 to 21.2 | 66.6 to 59.7 | 1.236 to 1.194 |
| Dense 1.8M, 64 | 47.4 to 34.1 | 100.8 to 88.8 | 2.269 to 2.187 |

One more pair on `ledger`, run one after the other with only the newer build under `perf`, showed no gain: 114.3 and 113.8. A second pair in turn gave 123.0 and 111.4, with `match` at 0.82.
With AVX-512, `ledger` 3M in 32 regions went from 121.9 to 108.1. In four pairs at 2M points, `cards` took 0.99 to 1.07 of its time, and `habits` 0.99 to 1.06, with a replication of 0.99.

At the full load `match` is 68% of the time, so we *estimate* 0.81 there, and about 0.85 for `ledger` 20M. The last row has as many sketches a point as the full load, and its passes send 6% less.
With what `balance` no longer adds, we *estimate* 196 bytes a point, or 1.88. The forecast was 1.2% low on `encoder`, and 1.6% high in the last row. It does not know of near duplicates.
