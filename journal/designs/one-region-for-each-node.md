# One convex region for each node

**The problem.** On `ledger` at 1.2 billion points and 400 nodes the planner chose 1,896 regions, forecast a replication of 5.5, and
took 45 s to say so. Three things were at fault: memory that grew with a region's mail, a second level of pivots above 512 parts, and a
search that climbed a ladder of drafts. [The new exchange](half-depth-exchange.md) removed the first. This is about the rest.

All times are CPU times on a machine with four times as many runnable threads as cores, so they run high. Figures are single runs.

## The design

- **The search starts where the data points.** An *outline* finds gaps and dense cores, and notes where cuts would be without making them.
  If one connected cloud holds most of the work, the first draft has one region for each node; otherwise several. A draft that keeps to
  every limit ends the search. If not, the secant method finds the count at the limit, in at most four more drafts.
- **One diagram, of up to 1,536 parts.** k-means on 100 rows a part gives the start. Stochastic gradient descent then moves the
  walls to where few balls cross, for at most 8% of the time that those crossings will take (`build/refine.rs`).
- **Dense cores are walled off first,** down to a two-hundredth of a cloud. `ledger`'s bot is 3% of it: twelve regions' points at one
  spot, which no flat diagram can balance. The gap finder and the bundles do not fire on `ledger`, so they cost it nothing.
- **Load is work, with a floor of memory.** Part of a region's load is the smooth count of crossings into and out of it.
- **A plan that cannot fit is refused,** with what it would need. `--insist` runs it, and `kestrel plan` only warns. A cluster judges
  its disks by the coordinator's, and makes no judgement if that one is full.

## What each choice gave

Forecast replication of `ledger` at 600M points in 399 parts, priced as the earlier exchange, on the same 8,000 probes. About 0.95 of
each figure is the move home. The sweeps varied one thing from the row in bold.

| | Forecast | Largest load |
|---|---|---|
| The earlier planner (its own 4,096 probes) | 3.27 | 2.3, home search only |
| k-means alone | 3.40 | 4.1 |
| **Descent: rate 0.12, 10,000 rows a part** | **3.21** | **1.18** |
| Rate 0.04; 0.25 | 3.25; 3.20 | 1.18; 1.29, and an empty part |
| 2,500; 5,000; 30,000 rows a part (the last at rate 0.1) | 3.25; 3.21; 3.20 | 1.22; 1.18; 1.17 |
| A sample of 200; 400; 800 rows a part, not 1,500 | 3.33; 3.27; 3.20 | |
| One radius for every row | 3.30 | |
| A kernel of 1; 2.5 radii, not 1.5 | 3.27; 3.21 | |
| Equal points in place of equal work (at rate 0.04) | 3.12 | |

So the walls themselves are worth about 8% of the bytes that cross them, and **equal work gives half of that back**: it cuts finest where
balls are largest. Against the earlier planner at 64 regions, whose polish already did some of this, the gain is small. Counted on every
128th point, with true radii:

| 64 regions | Visits a point, before and after | Other regions that hold a neighbour | Most visits ÷ mean |
|---|---|---|---|
| `ledger` 20M | 5.81, 5.74 | 0.82, 0.83 | 1.88, 1.75 |
| `encoder` 10M | 7.28, 7.22 | 1.35, 1.33 | 1.60, 1.49 |
| `fashion` 10M | 4.29, 3.97 | 0.76, 0.71 | 2.21, 2.05 |
| `cards` 10M, 200 regions | 0.21, 0.17 | 0.10, 0.09 | |

## At the full load

**Forecasts**, for 1.2 billion points on 400 nodes of 4 GiB, from `examples/round_zero.rs` on a fresh seed. The first two have scores.

| | Regions | Parts | Replication | Largest task | Drafts | `survey` and `plan`, CPU s |
|---|---|---|---|---|---|---|
| `ledger` | 400 | 15 | 1.72 | 2.4 GiB | 1 | 8.2 |
| `encoder` | 400 | 15 | 1.76 | 2.4 GiB | 1 | 6.8 |
| `cards` | 2,022 | 1 | 1.10, direct | 1.1 GiB | | 5.2 |

Another seed of `encoder` was about 0.15 higher (an estimate: it was forecast at 2.11 while scores cost more), which is just over the 1.9 that plans
aim at, so it would get somewhat fewer regions than nodes. The forecast of disk, 9 to 10 times the input, adds up every file as if none were freed.

## What failed

- **Descending on pivots and biases together,** with a price on load, as the polish did. At any useful rate one part swallowed the cloud:
  that has no crossings at all. It also made gentle runs look 5% better than they were, by emptying a few parts. Now the bias answers only
  to load, and a pivot turns about the mean of the rows at its walls, which moves little load.
- **Cutting across the directions in which neighbours do not differ** (whitening by their covariance). On `ledger` 20M a fifth fewer
  neighbours crossed, but there were 35% more visits.
- **Preconditioning by each part's covariance, annealing the kernel, and discounting a ball's farther walls** each changed under 1%.
- **Tile groups.** Noise was dealt by a hash, and each tile read all the others. But 500,000 points in tight groups of 12 look like noise to any
  sample, and a hash parts every group. Pivots keep such groups together whatever the sample thought, so noise is now cut like other data.

## Two more kinds of input

- **Scales that span many decades.** Every flat wall passes close by the small points. A cloud whose distances from its centre vary over
  twelvefold is now halved by a sphere first. Such a cloud costs 1.5 times the CPU time of a plain one, at 2M points and 64 regions.
- **Sparse flags are not mended.** 2M of them take 30 CPU seconds in 64 regions, and 7 in one: every ball spans half the data, and no
  convex partition prunes. They pack into 5 bytes, under half a sketch, so the direct exchange copies less (0.68 against 1.25) and takes 24.
  It is chosen by default when it is that far under the limit, but a fixed count of regions under a limit always means the sketch exchange.

## The cost model

Its bytes have since been [replaced by counts](forecast.md). Its times stand.

Each cost is a sum of quantities times prices. A report carries the quantities, and `bench/fit_costs.py` fits the prices in `tuning.rs`
to what was spent. We fitted on `cards`, `encoder` and `fashion` at 1.5M points, with 4 to 96 regions, and checked on `ledger`.

| `ledger` | Regions | Replication | Error | Error in CPU time |
|---|---|---|---|---|
| 1.5M, with scores | 4; 16; 96 | 1.38; 2.06; 3.65 | 0%; −3%; −5% | −4%; +5%; +28% |
| 1.5M, direct | 16 | 3.21 | −5% | +27% |
| 1.5M, k = 8 | 16 | 1.53 | −3% | +3% |
| 19M | 64 | 1.93 | −3% | +11% |

Plain least squares failed: visits, holders and crossings rise together, so one took the whole price, and `ledger` was off by 15%. The fit now
pulls towards the present prices, which began as guesses from the same three datasets.

**Known misses.** Pure noise is forecast low, by 8% at 4 regions and 47% at 96, because half depth saves nothing when every ball covers every
region. Sparse flags, full of ties, are forecast a third to a half low. Tight groups barely larger than k are still forecast as noise, so
by default they get fewer regions than they could use. The step from CPU time to a cluster's elapsed time is not fitted:
`ledger` 4.75M on 12 nodes of this overloaded machine took 33 s against a forecast of 20. Its costliest region took 1.20 times the mean CPU time.
Stolen parts are not forecast either, and added 0.08 to its replication. The price of scores was set by hand after they changed.
