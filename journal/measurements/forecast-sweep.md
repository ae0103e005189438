# Undisturbed jobs on spoilt data

`bench/forecast_sweep.py` runs 210 jobs with default options, on real clusters of 4 to 30 one-core nodes on one machine. They have 0.1M to 5M points, with outliers, wild features, sentinels, heavy tails, flags, bots, or two of those.
Their seeds, 1000 to 1209, had no part in [the forecast's design](../designs/forecast-on-spoilt-data.md).

With 91b70f1, [five of the 210 ended over 2](forecast-sweep-before.csv), and the worst at 2.78. Each cell below has that release's figure, and then [that of the new bound and forecast](forecast-sweep-after.csv).
An error is the real replication less its forecast.

**The second sweep is incomplete.** It has 134 of the 210 jobs: 42 on 4, 40 on 8, 0 on 12, 11 on 20, 41 on 30 nodes. The table compares the same seeds.

| Flaw | Jobs | Over 2 | Highest | Median error | Worst error | Mean regions | With one region |
|---|---|---|---|---|---|---|---|
| Bots | 19 | 0 → 0 | 1.65 → 1.65 | -0.05 → -0.01 | +0.04 → +0.10 | 12.4 → 12.5 | 0 → 0 |
| Flags | 18 | 0 → 0 | 1.49 → 1.49 | -0.02 → -0.04 | +0.05 → +0.17 | 10.7 → 10.7 | 1 → 1 |
| Heavy tails | 20 | 0 → 0 | 1.57 → 1.83 | -0.02 → -0.02 | +0.04 → +0.97 | 5.8 → 5.7 | 5 → 6 |
| Outliers | 20 | 1 → 0 | 2.29 → 1.63 | +0.06 → -0.04 | +1.11 → +0.10 | 11.8 → 11.2 | 0 → 0 |
| Sentinels | 19 | 1 → 0 | 2.78 → 1.57 | +0.00 → +0.00 | +1.24 → +0.26 | 8.4 → 6.7 | 6 → 8 |
| Two flaws | 19 | 0 → 0 | 1.88 → 1.68 | +0.00 → -0.00 | +0.55 → +0.28 | 9.4 → 9.5 | 4 → 4 |
| Wild features | 19 | 2 → 0 | 2.51 → 1.63 | +0.17 → -0.02 | +1.23 → +0.36 | 18.1 → 14.5 | 0 → 1 |
| All | 134 | 4 → 0 | 2.78 → 1.83 | -0.00 → -0.01 | +1.24 → +0.97 | 10.9 → 10.1 | 16 → 20 |

The digests were the same in 134 of 134 jobs.

**The errors can include copies that only save time,** which a job makes while its limit has room. No fault was injected, but the machine was heavily overloaded:
8 of these jobs recorded a fault in the first sweep, and 9 in the second. Seed 1116 has one region and so no border, and still ended 0.97 over its forecast.
Seeds 1046 and 1065 ended over 0.2 above theirs on a cluster, and under them in one process, which makes no such copies. [The design](../designs/forecast-on-spoilt-data.md) has the errors of the forecast alone.

**The cost is time.** A job whose true bytes leave no room for a lost host now gets fewer regions. Seed 1031, of 5M points with sentinels, went from eight regions and 1.71 to one region.
So did two of three jobs of 200,000 points with 7 to 10% of their values missing, which had ended near 2.0 in twelve regions.
