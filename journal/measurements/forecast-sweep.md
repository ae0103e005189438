# Undisturbed jobs on spoilt data

`bench/forecast_sweep.py` runs 210 jobs with default options, on real clusters of 4 to 30 one-core nodes on one machine. They have 0.1M to 5M points, with outliers, wild features, sentinels, heavy tails, flags, bots, or two of those.
Their seeds, 1000 to 1209, had no part in [the forecast's design](../designs/forecast-on-spoilt-data.md).

With 91b70f1, [five of the 210 ended over 2](forecast-sweep-before.csv), and the worst at 2.78. Each cell below has that release's figure, and then [that of the new bound and forecast](forecast-sweep-after.csv).
An error is the real replication less its forecast.

**The second sweep is incomplete.** It has 164 of the 210 jobs: 42 on 4, 42 on 8, 28 on 12, 11 on 20, 41 on 30 nodes. The table compares the same seeds.

| Flaw | Jobs | Over 2 | Highest | Median error | Worst error | Mean regions | With one region |
|---|---|---|---|---|---|---|---|
| Bots | 23 | 0 → 0 | 1.65 → 1.65 | -0.05 → -0.01 | +0.04 → +0.10 | 13.2 → 13.5 | 0 → 0 |
| Flags | 23 | 0 → 0 | 1.76 → 1.66 | -0.02 → -0.03 | +0.88 → +0.41 | 10.6 → 10.8 | 1 → 1 |
| Heavy tails | 24 | 0 → 0 | 1.57 → 1.83 | -0.02 → -0.00 | +0.11 → +0.97 | 5.5 → 5.4 | 7 → 8 |
| Outliers | 24 | 1 → 0 | 2.29 → 1.71 | +0.06 → -0.03 | +1.11 → +0.21 | 11.3 → 10.7 | 0 → 1 |
| Sentinels | 24 | 1 → 0 | 2.78 → 1.57 | +0.00 → +0.00 | +1.24 → +0.26 | 9.2 → 7.9 | 7 → 9 |
| Two flaws | 23 | 0 → 0 | 1.88 → 1.68 | +0.00 → -0.01 | +0.55 → +0.28 | 9.0 → 9.0 | 5 → 5 |
| Wild features | 23 | 2 → 0 | 2.51 → 1.63 | +0.14 → -0.02 | +1.23 → +0.38 | 17.0 → 14.0 | 0 → 1 |
| All | 164 | 4 → 0 | 2.78 → 1.83 | +0.00 → -0.00 | +1.24 → +0.97 | 10.8 → 10.1 | 20 → 25 |

The digests were the same in 164 of 164 jobs.

**The errors can include copies that only save time,** which a job makes while its limit has room. No fault was injected, but the machine was heavily overloaded:
8 of these jobs recorded a fault in the first sweep, and 21 in the second. Seed 1116 has one region and so no border, and still ended 0.97 over its forecast.
Seeds 1046 and 1065 ended over 0.2 above theirs on a cluster, and under them in one process, which makes no such copies. [The design](../designs/forecast-on-spoilt-data.md) has the errors of the forecast alone.

**The cost is time.** A job whose true bytes leave no room for a lost host now gets fewer regions. Seed 1031, of 5M points with sentinels, went from eight regions and 1.71 to one region.
So did two of three jobs of 200,000 points with 7 to 10% of their values missing, which had ended near 2.0 in twelve regions.
