# The forecast

**The problem.** The planner must know replication to 15% before any data moves, in well under a second. That needs each
point's k-th distance among *all* the points. A sample of one in 1,500 cannot see it: the nearest sampled point has a
rank of about 1,500, and a merchant that is sampled once looks exactly like noise.

## The design

1. `sample`: each shard gives its share of 16,384 + 192 points for each region, and keeps a *reserve* of one point in 32.
2. `survey`: up to 4,096 sampled points become *probes*. They take no part in shaping the plan, so they test it fairly.
3. `probe`: each shard finds the probes' near neighbours in its reserve. Only distances come back.
4. `plan`: from those, each probe's radius, dimension and cost. For a draft, visits are counted by the real bounds.
   Loans are counted on made-up neighbours: the sample gives their directions, and the radius their distances.
   The packed size comes from packing the sample with the real codec.

## Forecast against measured

| Data | Regions | Measured | Forecast | Error |
|---|---|---|---|---|
| cards 50M | 1,000 | 1.131 | 1.166 | +3% |
| encoder 20M | 64 | 2.848 | 2.834 | −1% |
| cards 4M | 1 to 256 | 0.90 to 1.08 | | 0 to +8% |
| botnoise 4M | 1 to 256 | 0.90 to 1.54 | | 0 to +6% |
| encoder 4M | 1 to 256 | 1.08 to 6.85 | | −2 to +2% |
| fashion 4M | 1 to 256 | 1.03 to 5.15 | | −7 to +1% |
| noise 1M | 1 to 16 | 1.08 to 14.5 | | 0% |
| 4M on 8 nodes, 72% one repeated vector | 40 | 0.311 | 0.321 | +3% |
| 4M on 8 nodes, 72% jitter | 8 | 0.860 | 0.860 | 0% |

The 4M rows are in [replication.csv](replication.csv). The constants in `costs.rs` (the bytes of a sketch, a loan and a
distance, and the times) were measured on those same runs' predecessors and on shapes like the ones below, so neither table is
a blind test. Below are fresh draws of 200,000 to 600,000 points, on 16 regions:

| Data | k | Measured | Error |
|---|---|---|---|
| Uniform, 2-d | 5 | 1.41 | −1% |
| Gaussian, 3-d | 100; 1,000 | 2.31; 7.24 | −7%; 0% |
| Student's t, 5-d | 20 | 1.99 | 0% |
| Lattice, 6-d | 20 | 2.26 | −8% |
| Gaussian, 8-d | 1; 100 | 1.83; 5.47 | −3%; −1% |
| Gaussian, 14-d | 20 | 6.94 | −4% |
| 5-d in 24, sorted; with scores | 20 | 1.63; 1.79 | +2%; −1% |
| 6-d curved in 128 | 20 | 2.05 | +3% |
| **Clusters of 30 points each, 24-d** | 20 | 1.07 | **+212%** |

**The known miss** is the last row. A cluster barely larger than k is often absent from a one-in-32 reserve, and its
probe then looks like noise. The error is on the safe side: the planner takes fewer regions than it could have.

**Time is rougher.** It is a model of one server core: a fixed cost for each point, plus terms in the number of points
within 2.4 radii and in its square root. On `cards` its error for one region is about 20%. On the connected datasets it has been
low by up to a third, and for k of 100 or more by 2 to 3 times. It is good enough to rank plans, not to promise a deadline.

## Is the reserve worth two more stages?

We expected a forecast from the sample alone to fail badly on `cards`. It does not, because the bounds are loose enough
in the gaps to forgive a wrong radius. But it errs by a tenth, in both directions, which is twice the planner's margin:

| | Sample alone | With the reserve | Truth |
|---|---|---|---|
| cards 50M, 1,000 regions: replication | 1.26 | 1.17 | 1.13 |
| fashion 31M, 64 regions: visits | 3.5 | 4.1 | 3.7 to 3.8, from 2,000 exact neighbourhoods |
| fashion 31M, 64 regions: replication | 2.27 | 2.48 | 2.50 |

It costs 12 to 22 ms for each shard, in parallel. We kept it.

## Round 0 is serial time

CPU seconds on one core, from `crates/plan/examples/round_zero.rs`. The two large jobs were planned from real
one-in-32 shares, and not run. Barriers and fetches are not included. [full-load-plan.md](full-load-plan.md) has later figures.

| | `sample` and `probe`, each node | `survey` | `plan` | Regions | Forecast | The plan's size |
|---|---|---|---|---|---|---|
| cards 50M, 32 nodes | 0.05 | 0.08 to 0.11 | 0.08 to 0.13 | 163 | 0.90 | 25 kB |
| cards 200M, 1,000 nodes | 0.03 | 0.5 | 1.3 | 1,000 | 1.13 | 1.6 MB |
| cards 1.2B, 400 nodes | 0.15 | 0.5 | 1.4 | 1,243 | 1.08 | 1.6 MB |

- At first `sample` was the longest stage: 55 ms for each shard, to decode 512,000 rows and keep 3% of them. Ingest now
  swaps a random 32nd of each shard to its front, and `sample` reads only the two ends of the file (`35eecc8`).
  On 8 nodes at 4M points, that took 0.03 to 0.04 µs a point in place of 0.11, and the saving grows with the shard.
  Reading only some shards or pages would have been simpler, but sorted input would defeat it.
- Trying three counts of regions for 1,000 nodes took 7 s, to speed up a job of 3. The planner now charges each region's
  planning to the job, and looks for a better count only if the job is long. `kestrel plan` always shows alternatives.
- Plans aim at 95% of the limit. That covers the errors above on the five datasets near the limit, but not a lost
  machine as well when there are only a dozen regions: its region's exchange is then counted twice.
