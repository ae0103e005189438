# Regions, and the bounds between them

**The problem.** A point must hear from every region that its ball may touch (a *visit*, 18 bytes), and is lent to
every region that holds one of its neighbours (a *loan*, about 75). So replication is set by where the walls run and
by how tightly we can prove that a ball misses a region. The same walls must also give every region equal work, and
be found in a fraction of a second, because every node waits for the plan.

The data is 24-d, and k = 20: `cards` is clustered, `botnoise` adds a blob of noise, and `encoder` and `fashion` are connected.
Times are CPU times on a busy 32-thread machine, so they run high.

## The design

The plan is a tree. Each node parts its share of a sample by the first of these that applies (`crates/plan/src/build/grow.rs`):

1. **A sphere** around a knot that is at least eight times tighter than its surroundings: a bot.
2. **One pivot for each cluster**, if there are gaps. Farthest-first seeding reaches every cluster before it splits any.
3. **A hash**, if radii exceed 1.9 standard deviations. Nothing prunes there, so the tiles just read each other.
4. **Balanced, weighted pivots**, one for each region, so that regions are convex.

Each node has its own centre and scale, so float32 suffices for a bot of width 0.001 at distance 5, and for subnormals.
The bound to a cell is the bisector first, and then a few steps of dual ascent on the cell as a polytope, carried
down the tree as one half-space. The proofs are in `view.rs` and `wall.rs`.

## What each technique gave

Replication. The first two rows are **estimates** of copies from 20,000 sampled points (`bench/prior_bounds.py`), with
random pivots, a cell for each machine, and PkNN's outliers forgiven. The middle rows are the planner's **forecasts**,
with parts of it switched off by hand, all under our own exchange. The last row is measured.

| | cards 50M, 400 | cards 50M, 1,000 | encoder 20M, 64 | encoder 20M, 400 | fashion 31M, 64 |
|---|---|---|---|---|---|
| PGBJ's bound, one round | 303 | 365 | 64 | 400 | 58 |
| PkNN's cell bound | 6.7 | 11 | 23 | 99 | 23 |
| A radius for each point, sketches, packing; halving along principal axes; one face for each node | 1.63 | 2.00 | 3.87 | 8.40 | 2.99 |
| Balanced pivots, in place of halving | 1.46 | 1.81 | 3.11 | 6.00 | 2.58 |
| Gaps first | 1.00 | 1.21 | 3.11 | 6.00 | 2.58 |
| Spheres around knots | 1.00 | 1.18 | 3.11 | 6.00 | 2.58 |
| The polytope bound | 1.00 | 1.17 | 2.99 | 5.45 | 2.53 |
| Polished walls | 1.03 | 1.17 | 2.89 | 5.45 | 2.48 |
| **Measured** | **1.03**¹ | **1.13** | **2.85** | **5.42**² | **2.50**² |
| The goal | 1.5 | 1.9 | 4.0 | 7.0 | 3.5 |

1. At `4037bfd`, with the earlier, costlier exchange. Its digest is that of the 1,000-region run, which passed the
   independent verifier, as did `encoder`. All used the datasets' one seed, not a fresh one.
2. At `5026f69`, which forecast 5.45 and 2.39. Both passed the independent verifier.

Forecasts move by about 0.03 when the plan changes at all, which is all that the 1.00 and 1.03 differ by.
What the exchange itself gave is in [exchange.md](exchange.md).

![Time against replication](../measurements/replication.svg)

The plot is of real runs ([replication.csv](../measurements/replication.csv), `bench/replication.py`); each dataset gave one digest.
On clustered data more regions are nearly free. On a connected cloud of dimension 9, the limit of 2 allows about
ten regions at 4M points and twelve at 20M. `fashion` gets about 30 at 20M or more. Noise gets two.

**How far off is `encoder` under 2 on 400 regions?** Far. Forecasts give 5.5 at 20M points, 3.8 at 200M and 3.2 at 600M.
The part above 0.94 falls as about the 0.2th power of the count, so 1.2 billion would give about 2.9, and 2.0 would
need some 25 billion. Loans are the floor: even a bound with no slack at all would leave about 2.1 at 1.2 billion (an estimate).

## Equal regions are the wrong goal

We began with three equal regions for each worker. But the cost of a point is forecast to only about 20%, and errors
add up on a worker; and cutting a heavy merchant to size opens its points, for which three more rounds then wait.
So we left a cluster whole if it was under 0.8 of one worker's work, and shrank the last regions to a quarter, to fill in.

`cards` 50M on 32 workers, each region's search timed alone, then dealt longest forecast first (a simulated schedule):

| | Regions | Busiest ÷ mean | Visits a point | Regions with over 1,000 visits |
|---|---|---|---|---|
| Equal (`--regions 96`) | 96 | 1.13 | 0.043 | 31 |
| Whole clusters, tapered | 163 | 1.03 | 0.013 | 8 |

**That simulation was wrong: it gave each worker one task at a time.** The scheduler hands out a second as the first starts,
so a worker with a cluster of 0.8 also owes a full region, a third of its share. Real runs showed nodes idle for 4 s
([recovery.md](recovery.md)). Now the cluster *and one more region* must fit in 0.8, which with three regions each is a cap of 0.47.

The same timings on two seeds, dealt to two slots. Each point is also charged 1.5 µs for unpacking and storing, an estimate;
the figures in brackets are without it. Single runs on a busy machine, and **still a simulated schedule**:

| Cap | Seed | Regions | Longest region ÷ mean worker | Busiest ÷ mean | Visits a point | Regions with over 1,000 visits |
|---|---|---|---|---|---|---|
| 0.8 | 5532 | 163 | 0.81 | 1.23 (1.22) | 0.033 | 11 |
| 0.8 | as above | 163 | 0.94 | 1.20 (1.30) | 0.013 | 8 |
| 0.5 | 5532 | 169 | 0.73 | 1.21 (1.25) | 0.046 | 23 |
| 0.5 | as above | 170 | 0.59 | 1.04 (1.11) | 0.036 | 19 |
| **0.47** | 5532 | 169 | 0.49 | 1.06 (1.04) | 0.053 | 26 |
| **0.47** | as above | 170 | 0.52 | 1.04 (1.09) | 0.039 | 19 |
| 0.4 | 5532 | 171 | 0.51 | 1.04 (1.17) | 0.053 | 28 |
| 0.4 | as above | 171 | 0.51 | 1.04 (1.06) | 0.041 | 25 |

The longest search fell from 4.4 and 5.8 CPU s to 2.9 and 3.1, and the largest region from 1.7M points to 0.8M. The price is
more open points, so a lost node is likelier to hold some; we have not measured that on a cluster. One region can still cost
1.5 times its forecast, relative to the rest, as the 0.5 row shows. Not tried: keeping the large clusters, and queueing nothing behind them.

At 1.2 billion points the cap, the taper and the count of regions all changed again: see [full-load-plan.md](../measurements/full-load-plan.md).

## What it costs

On `cards` 50M, assignment takes 130 to 180 ns a point among 200 top pivots (270 to 420 ns with 1,000 regions or more).
Visits took 51 ns a point: most balls lie inside a precomputed ball about the last point's pivot, which skips the
bisectors. We first skipped runs of 32 points by one enclosing ball. That was sound, but made a point's visits depend
on its neighbours in the file, and a redone task, which sees only the open points, must write the same bytes.

## Wrong guesses, and bugs

- **"Most rows are much nearer one seed than the next" does not show a gap.** A seed at the edge of any Gaussian passes
  that test. It peeled caps off connected clouds (658 ragged cells for 32 regions of `fashion`; `1933069`). Now the walls
  must also run through empty space. Held by `sorted_input_in_uneven_shards_is_split_evenly`.
- **Levelling loads by quantiles** (`5923e83`) gave way to Newton's method on the walls' conductances, which reaches 3%.
  Unguarded, that method put all of `fashion` in one cell. It now has a trust region, and falls back to halving.
- **One diagram cannot serve two scales.** A bot inside a cloud drew 1.9 visits a point where a plain cloud draws 1.0,
  even with pivots at geometric medians. Hence the sphere. Held by `tight_jitter_is_split_at_its_own_scale`.
- **Four-dimensional jitter was taken for noise** at 200M points, and tiled: a forecast of 60 s in place of 4. Its sites had
  borrowed the radius of the merchants around it. Held by `jitter_too_fine_for_the_survey_is_not_mistaken_for_noise`.
- **Polishing** (descent on a smooth count of the balls that cross a wall) saved 12 to 15% of the extra bytes in a
  NumPy trial with 8 to 12 regions, but 5% or less in the first real runs, whose k-means starts better. Longer descent was *worse*, until
  the prices that hold the loads were made gentler. It now saves a tenth of the loans, which often buys the next larger
  count of regions. It takes up to 2 s, so only long jobs get it.
- **Leaving SIMD to the compiler** gave 1.3 billion pairs a second in the survey, and library calls for fused
  multiply-add wherever inlining failed. The search's own vector type doubled that (`1933069`).
- We kept no ball bound for each cell: its radius is known only after every point is routed, which costs a round.

## The tests can fail

`crates/plan/tests/bounds.rs` bisects between points until it has pairs one float apart on either side of a wall, and asks
with radii that just touch. Each change below was made once:

| Change | Result |
|---|---|
| No slack for rounding | fails on the first case |
| No horizon for clamped coordinates | fails within 10 cases |
| The bound rounded to nearest | fails within 11 cases |
| `>=` for `>` | passes: the slack keeps every bound strictly under the true distance |
