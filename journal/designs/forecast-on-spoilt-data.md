# The forecast on spoilt data

**The problem.** A running job cannot send less than its plan needs, so only [the forecast](forecast.md) keeps an undisturbed job under its limit.
It was fitted to clean data, and [erred by over 1.0](../bugs/wide-balls-were-not-forecast.md) on outliers and sentinels.

## The design

1. **Beyond the list** (`choose/beyond.rs`). If a probe's ball reaches past its list, or its list ends in a crowd, the sampled rows of each region that it touches are measured against it.
   They have exact positions and regions, which listed points do not. That gives the regions that would answer, with up to k each, and how many of the answers tie. It also gives the home radius where a list is too short.
2. **Strata** (`estimate/strata.rs`). A row's *contrast* is its 16th distance among 256 rows over its 4th. Outliers, rare patterns of sentinels and the neighbours of a bot all have a contrast near 1.
   The eighth of the sample with the lowest is cut into four strata, each with up to 32 further probes. Bytes are weighted by stratum. Time and memory still come from the random probes alone.
3. **The margin.** A plan keeps the larger of two rooms: that for a lost host with the usual error, and that for the worst error, which is three standard errors and a tenth of all bytes, added in squares.
   On most clusters the first is larger, so the margin binds only where the forecast is unsure.

## Options

These are 84 jobs of 100,000 or 200,000 points (seeds 0 to 83 of `bench/spoilt_data.py`), planned for 12 to 30 nodes and run in one process. [The sweep](../measurements/forecast-sweep.md) used other seeds.

| | Over 2 | Most over the forecast | 95% under | Mean regions | Jobs with one |
|---|---|---|---|---|---|
| The sphere's bound alone | 3 | +1.37 | +0.48 | 11.6 | 7 |
| With 1 and 2 | 0 | +0.19 | +0.06 | 10.1 | 12 |

We did not measure 1 and 2 apart. Four ideas were weighed and not built.

- *A wider margin alone* would have had to be over 1.3, which leaves one region for everything.
- *Longer lists* cannot hold a crowd that is most of the dataset.
- *Choosing the exchange after the home search,* when the radii are known, would rescue only direct jobs. The three worst jobs sent sketches.
- *Coding tie-breaks as differences* would save up to 0.7 on wild features. The jobs that fell to one region would still have had no room for a host.

## What it still misses

- Data made of flags is often forecast too high, so it may get fewer regions than it could.
- A crowd that travels as support for a wide ball is not counted when it must then go whole. One such job of 16 fixed regions ended at 3.20 for 2.85, which was 1.4 standard errors.
- A few outliers can make routed blocks pack worse than the sample does. [The farthest are now packed apart](../bugs/far-rows-spoilt-the-packing.md).
- Points rarer than about one in the whole sample go unseen. The margin is measured, and not a proof.
