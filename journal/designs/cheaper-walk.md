# A cheaper walk of the plan

**Problem.** At [the full load](../measurements/full-load-balanced.md) a `sketch` task took 18 CPU seconds in the mean and up to 59, and every `match` waits for it. Three quarters of that is `find_crossings`, which
walks the plan for every point. The aim was half its time, with the same crossings.

**It now takes 0.52 of the time, which just misses the aim.** Encoding is unchanged, so we *estimate* 12 s for the task at the full load. It has not been run there.

**How it was timed.** We saved the plan, points, radii and balanced rules of 40 of the 400 regions of `ledger` at 12M points, and shrank radii and rules to 0.6, which gives 3.7 crossings a point, about as at
the full load. Old and new ran side by side, on one thread each, on a Xeon whose load was 11 to 22. Single runs vary by a tenth.

| CPU µs a point | Crossings a point | Before | After | Crossings before | After |
|---|---|---|---|---|---|
| Radii × 0.6, median of five pairs | 3.7 | 3.96 | 2.07 | 4,285,102 | 4,285,098 |
| The same with AVX2, one pair | 3.7 | 4.42 | 2.68 | the same | the same |
| Radii × 0.45, one pair | 2.1 | 2.51 | 1.22 | 2,409,351 | 2,409,343 |
| Radii as they were, one pair | 12.8 | 14.0 | 6.5 | 15,059,330 | 15,059,343 |
| `habits` at 4M, 5 of 48 regions, one pair | 2.0 | 1.15 | 0.47 | 820,488 | 820,487 |

So **the crossings are not quite the same**: their count moves by a few in a million, as bounds round differently and some walks stop early. They are the same for every kernel and number of threads.
Whole jobs of 4M points in 48 regions (`ledger`, `encoder`, `habits`, `cards`) kept their digests, and their replication to within 0.0001.

## Where the time went

The plan is one diagram of 397 pivots. For the mean point, 26 bisectors cut the ball, 22 depths were taken, and 4.6 cells were tried, with 13 scans of all pivots and 9 new walls. Of those cells 3.7 were reached.
No part was more than a quarter of the time.

| Option | µs a point | Kept? |
|---|---|---|
| Before | 3.9 to 4.9 | |
| Scan only the blocks of pivots with a bisector that cuts the ball | 3.9, beside 4.9; the very same crossings | Yes |
| Stop when the bound is unlikely to pass the point's radius. Naming a region needs no proof | 3.1 | Yes |
| Choose faces from the pivots' spans alone (`Foot`), and build and prove the wall once, if at all | 2.3 to 2.5 | Yes |
| Move the slopes and scan them in one loop | 2.2 | Yes |
| Take depths from the scores, one region at a time | in the two rows above | No: the next replaced it |
| The same, sixteen at a time (`Strips`) | 2.0 | Yes |
| Begin with the leader's bisector, without a scan | no gain, and 0.3% more crossings | No |
| Order the pivots by their distance from home, so that fewer blocks are scanned | no gain | No |
| Score from pivots packed in 16 bits, or with eight sums in place of four | no gain | No |

The walk stops early when the bound's square, plus `GROWTH_MAX` squares of the worst violation, is still within the radius. At 16 that added no crossing to 4.3M, at 8 it added 5, at 5 it added 295, and at 3 it added 3,865.
`home` asks only whether a ball reaches any region, and stops early too. Profiles and the forecast need the bounds themselves, and never do.

`a_strip_keeps_the_points_on_its_edge` fails if the scores lose their errors, if a strip's radius is rounded up, or if strips are used under another leader.

## Not tried

- **One walk for a block of positions.** By our estimate a region of 3M points is only about three radii from centre to edge, so a block's ball would cut most bisectors.
- **A matrix product for the depths.** The scores already are that product.
- **The rest of the task.** `write_runs` takes 1.6 µs a point, now 45% of the two together, and most of that is the entropy code.

## Wrong guesses

- **That depths were the cost.** They were about a tenth.
- **That the scores were bound by the cache.** Half the bytes took as long.
- **That a change of 0.3% in `habits`' replication was ours.** The two runs had different `--threads`, which the planner's effort depends on.
