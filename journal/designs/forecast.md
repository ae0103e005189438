# The forecast, and the planner's rule

**The problem.** The planner must know replication to 5% before any data moves. That needs each point's neighbours among *all* the points, which no sample holds.
The first forecast extrapolated radii from a 32nd of the data, made neighbours up, and multiplied by fitted prices. It was a tenth low on `ledger` at the full load, which then
ran over its limit; 28% high on `habits`; and three times too high on clusters of 30 points, which a sample takes for noise.

## The design

1. `sample` and `survey` draw the sample, and make up to 4,096 of its points *probes*. They take no part in shaping the plan, so they test it fairly.
2. `probe` and `limit` find, from a 32nd of the data, a distance within which each probe has about 6k points. The sample cannot: at the full load its nearest point has a rank of 9,000.
3. `scan` reads every shard, and returns the points within that distance, each as a distance and one byte for each coordinate. That was 11 MB in all at 4M points, and 21 MB at 50M, by when the probes have stopped growing.
4. For a draft, `plan` assigns those points to regions. That gives each probe's true home radius, and the regions that hold its neighbours. The plan's own bounds give the borders near it.
   **Sketches** are counted under the exchange's own kind of rule: the one that sends the fewest probes, in units of each border's typical radius.
   The codec encodes the probes, with their listed points for a block, to price each pass. Blocks are counted from the borders that probes cross.

**What is not counted.** A pair meets at only one of its ends, and which one depends on the *neighbour's* radius, which would take lists of thousands. So survivors, whole points and answers
are the probes' counts times a share. The shares rise with how many of a probe's neighbours do not list it in turn, which its list does show. They are straight lines through real jobs on the five plain shapes of
`bench/forecast_shapes.py` (1.5M points, 24 regions), as is the 4% by which real rules send more than the pooled one.

| Shape | One-way pairs | Survivors ÷ regions within the home radius | Whole points ÷ regions with a neighbour | Answers ÷ neighbours abroad |
|---|---|---|---|---|
| `cube` | 0.03 | 0.66 | 0.55 | 0.56 |
| `bell` | 0.09 | 0.81 | 0.63 | 0.67 |
| `tails` | 0.16 | 0.87 | 0.63 | 0.60 |
| `lumps` | 0.21 | 0.88 | 0.66 | 0.71 |
| `grains` | 0.33 | 0.87 | 0.64 | 0.68 |

## Errors

Single runs in one process, with scores. The model's form was chosen while looking at these datasets, and the sizes of small fields were read from their files, so only the last row is blind.
`trips` was written afterwards: accounts that move along smooth paths, with rounded fields, sorted by account, and with row numbers for ids.

| 4M points | 16 regions | Error | 64 regions | Error | Larger | | Error |
|---|---|---|---|---|---|---|---|
| `cards` | 0.80 | +0.7% | 0.77 | +2.4% | 50M, 1,000 regions | 0.88 | +4.7% |
| `botnoise` | 0.82 | +1.1% | 0.85 | +4.4% | | | |
| `encoder` | 1.51 | −2.0% | 2.09 | +1.7% | | | |
| `ledger` | 1.53 | +0.3% | 2.26 | −2.2% | 20M, 64 regions of 2 parts | 1.91 | −2.0% |
| `broad` | 1.96 | +1.2% | 3.09 | −0.9% | | | |
| `habits` | 1.02 | +1.1% | 1.23 | +1.3% | 20M, 64 regions | 1.04 | +2.7% |
| `fashion` | 1.21 | −0.6% | 1.73 | +2.3% | | | |
| `noise`, 300,000 | 5.62 | −0.2% | 13.3 | **−8.5%** | | | |
| `trips` | 1.19 | **+6.1%** | 1.62 | **+6.1%** | | | |

The 4M rows came before blocks were counted from the probes. Until then `cards` 50M was 13% high.

**Known misses.** A third to a half of the error on `trips` is the move home: a block of sorted input holds near twins, which pack better than any sample of it. With `noise` in 64 regions, a list
of 120 has two points at home, so the home radius is unknown. The direct exchange was 3 to 11% high on three of the plain shapes. Points that tie exactly at a probe's limit are not listed.
Above a k of 50 the scan thins the data, which should undercount the regions that hold a list; we have not measured that.

### With many regions

[At the full load](../measurements/full-load-balanced.md) the forecast was about 11% low. Comparing each kind of file with its forecast found three causes in the planner, which are mended.

- **Routed bytes came from 48 of the regions,** which hit or missed a bot's. On `ledger` 12M in 400 regions, the nine possible choices gave 64.7 to 74.0 bytes a vector, and all regions 70.7. Now all are packed.
  That is enough to explain the 3.4 bytes at the full load. Small blocks are not the cause: points took 78.0 bytes in 399 regions, and 78.5 in 79.
- **A short list's limit stood for its probe's home radius.** In 400 regions that is 7% of probes, with 17% of the sketches. Extrapolating gave about the count that lists of 800 give.
- **Sketches cross about twice as many borders as later passes,** and now have their own count of blocks.

They gain little, and **the forecast still misses 5% with 400 regions, and on `noise`.** These are new seeds, with the cheapest rules. Each dataset passed `verify --quick`, or kept its digest between builds.
For the starred rows only the forecast was made again. We have not forecast the full load again.

| | Regions | Real | Before | Now | Real ÷ forecast: sketches | Bytes of one |
|---|---|---|---|---|---|---|
| `cards` 4M | 64 | 0.78 | +1.3% | +0.6% | | |
| `botnoise`, `habits` 4M | 64 | 0.85, 1.30 | | +2.0%, +3.6% | | |
| `fashion`, `broad` 4M | 64 | 1.78, 3.03 | | −0.4%, +0.5% | | |
| `ledger` 4M | 64 | 2.17 | −1.7% | −1.1% | 0.99 | 1.07 |
| `ledger` 4M* | 400 | 4.48 | −19.2% | **−16.7%** | 1.14 | 1.08 |
| `encoder` 4M | 64 | 2.30 | | −3.0% | 1.03 | 1.03 |
| `encoder` 4M* | 400 | 4.36 | −14.5% | **−13.1%** | 1.17 | 1.05 |
| `encoder` 20M | 400 | 3.13 | | **−7.0%** | 1.10 | 1.06 |
| `noise` 300,000 | 64 | 13.3 | −8.8% | **−8.7%** | 0.92 | 0.98 |

What is left has no one cause.

- **Too few probes for so many borders.** With 16,000 in place of 1,953, `encoder` 4M in 400 regions was 7% low, where it had been 14%. More would cost clustered data over a twentieth of its job.
- **Rules from thin profiles,** we think. On `encoder`, real rules sent 0.75 ÷ √m more than the pooled one, where a border's profile holds m of its sketches. On the plain shapes in 250 regions
  that factor ran from −0.1 to 0.4, so the forecast does not use it. Borders with no rule at all carry 5% of the sketches or less.
- **A sketch's price.** A probe's listed points are a denser block than a border's. `ledger`'s real sketches take 5 to 11% more at every size. Encoding all the probes, or weighing them by sketches, moved the forecast by about a point at most.
- **Whole points at 390M and over** were 11 to 17% more than forecast, and at 12M as many. We have not told the effect of `balance` from that of size.

**Time is still a fit,** made before the search became faster. It ranks plans, and promises no deadline. Its CPU seconds are up to 54% high on `ledger` and `encoder` at 4M to 12M, 10% low at 390M, and 28% low at the full load.
`bench/fit_costs.py`, on a shared machine, gave prices that were at most 22% high on the first but 47% low on the last, so we kept the old ones. Work grows with size faster than the model says.

## What it costs

`scan` took 0.3 to 0.75 µs a point, of which 0.1 is reading. With `probe` and `limit` that is 1.6% of `ledger` 20M and 4% of `habits`. On `cards` it is 4% at 50M in 1,000 regions, and **7% at 4M in 64**.
So one process that is left to itself has no scan: it cuts its data only where next to nothing crosses. At the full load `plan` takes 5.5 s for one draft, two thirds of it in moving the walls.

An inverted file over the probes spares most comparisons on clustered data, and two thirds on `ledger`. A screen on half the axes, which we had, passed so many pairs that using all of them was a fifth faster.

## The planner's rule

A plan is *lean* if it stays under the limit with room for two things. One is the loss of a host, of at most a twentieth of the regions: twice that share of the bytes, and two copies of each lost index.
The other is the probes' standard error together with 4% of the bytes at borders. That is about 0.13 for 400 nodes on 67 hosts, and 0.3 on a small cluster.

The first draft has one region for each node, less one if each is a host. If that is not lean, the search goes down through counts that give every host equally many regions, since a host's idle nodes lend their cores.
A region gets the fewest segments that fit memory. CPU seconds for `ledger` 4M in one process:

| Pieces | 1 | 2 | 8 | 32 |
|---|---|---|---|---|
| Segments of one region | 85 | 90 | 126 | 214 |
| Regions, direct exchange (replication) | | | 113 (2.0) | 125 (3.7) |
| Regions, sketch exchange | | | 148 (1.3) | |

So the planner prefers up to four segments to more regions, and takes more only to keep to the limit. A cluster [no longer does](segments.md#twenty-million-points-on-a-machine).

Disk is checked on the fullest host: its regions' files, and its share of the routed points and of the result's second copy. If only that overflows, the planner takes more regions. It now checks [the peak](peak-disk.md).

**Forecasts** for 1.2 billion points with scores, on 400 nodes of 4 GiB on 67 hosts. `examples/round_zero.rs` scanned all the points, as a generator printed them. Four drafts of `ledger` that differed only in the memory allowed lay between 1.73 and 1.80.

| | Regions × segments | Replication | Minutes | Drafts |
|---|---|---|---|---|
| `ledger` | 400 × 1 | 1.80 | 6.5 | 1 |
| `encoder` | 400 × 1 | 1.68 | 3.3 | 1 |
| `broad` | 38 × 6 | 1.79 | 35 | 5 |

`broad`'s time counts on lent cores at four fifths of their speed, which is an estimate. Without them it would be five times as long.

**Equal points.** `balance` now evens out the exchange, so the planner charges a region half as much for its crossings, and pools a cloud's forecasts of later work. By `balance`'s own model, on `encoder` 6M in 48 regions,
the largest region went from 1.52 to 1.27 times the mean in points and from 1.42 to 1.19 in home search, and the busiest stayed at 1.05. `ledger` 20M in 128 did not change. A bot's regions fill memory and are still light:
about six of 400 at the full load. Giving every region a piece of the bot would save at most 1.5%, and a border has one rule, which cannot serve two scales. Not built.

## What failed

| Guess | What happened |
|---|---|
| A sketch for each border within half the home radius | Real jobs sent 1.2 to 2.7 times that on connected data. Support goes by the border's radius, not the point's. |
| Half of the remote queries | 0.47 to 0.93 of them, as radii grow uneven. The pooled rule was within 2 to 12% on the same data. |
| A rule for each region, from its own probes | No better than one rule for all. |
| The shares follow how little half depth saves | Up to 10% high on the plain shapes. One-way pairs explain them better. |
| One block for each hundred sketches | Clustered data has few borders, and busy ones. |
| The 32nd of the data could go | Without it the scan would return 9,000 points for each probe. |

Ingest swaps a random 32nd of each shard to its front, so `sample` reads only the two ends of a file. Reading only some shards or pages would have been simpler, but sorted input would defeat it.
