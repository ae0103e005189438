# Undisturbed jobs on spoilt data

`bench/forecast_sweep.py` runs 210 jobs with default options, on real clusters of 4 to 30 one-core nodes on one machine. They have 0.1M to 5M points, with outliers, wild features, sentinels, heavy tails, flags, bots, or two of those.
Their seeds, 1000 to 1209, had no part in [the forecast's design](../designs/forecast-on-spoilt-data.md).

With 91b70f1, [five of the 210 ended over 2](forecast-sweep-before.csv), and the worst at 2.78. Each cell below has that release's figure, and then [that of the new bound and forecast](forecast-sweep-after.csv).
An error is the real replication less its forecast.

The last 46 jobs of the second sweep, on 12 and 20 nodes, ran later, on `01c6a606` and another machine.

| Flaw | Jobs | Over 2 | Highest | Median error | Worst error | Mean regions | With one region |
|---|---|---|---|---|---|---|---|
| Bots | 30 | 0 → 0 | 1.65 → 1.65 | -0.06 → -0.04 | +0.20 → +0.10 | 14.0 → 14.2 | 0 → 0 |
| Flags | 30 | 0 → 0 | 1.76 → 1.66 | -0.02 → -0.02 | +0.88 → +0.41 | 12.3 → 12.5 | 1 → 1 |
| Heavy tails | 30 | 0 → 0 | 1.71 → 1.83 | -0.01 → -0.00 | +0.24 → +0.97 | 6.0 → 6.0 | 8 → 9 |
| Outliers | 30 | 1 → 0 | 2.29 → 1.71 | +0.07 → -0.04 | +1.11 → +0.21 | 12.9 → 11.8 | 0 → 1 |
| Sentinels | 30 | 1 → 0 | 2.78 → 1.57 | +0.00 → +0.00 | +1.24 → +0.26 | 13.1 → 12.0 | 7 → 10 |
| Two flaws | 30 | 0 → 0 | 1.88 → 1.68 | -0.01 → -0.02 | +0.55 → +0.28 | 9.3 → 9.2 | 6 → 7 |
| Wild features | 30 | 3 → 0 | 2.51 → 1.67 | +0.13 → -0.02 | +1.23 → +0.38 | 16.8 → 14.1 | 0 → 1 |
| All | 210 | 5 → 0 | 2.78 → 1.83 | -0.00 → -0.01 | +1.24 → +0.97 | 12.1 → 11.4 | 22 → 29 |

The digests were the same in 197 of 210 jobs. The other 13 are among those 46, and we take their generated points to differ between the machines.
On the second machine, 91b70f1 gave the second sweep's digest for 12 of them. The last, of 5M points, was not compared.

**The errors can include copies that only save time,** which a job makes while its limit has room. No fault was injected, but the machine was heavily overloaded:
10 of these jobs recorded a fault in the first sweep, and 22 in the second. Seed 1116 has one region and so no border, and still ended 0.97 over its forecast.
Seeds 1046 and 1065 ended over 0.2 above theirs on a cluster, and under them in one process, which makes no such copies. [The design](../designs/forecast-on-spoilt-data.md) has the errors of the forecast alone.

**The cost is time.** A job whose true bytes leave no room for a lost host now gets fewer regions. Seed 1031, of 5M points with sentinels, went from eight regions and 1.71 to one region.
So did two of three jobs of 200,000 points with 7 to 10% of their values missing, which had ended near 2.0 in twelve regions.

## After the direct exchange kept room for a host

Seeds 1118 to 1149 ran again with [that fix](../bugs/direct-exchange-left-no-room.md), on five cores of an overloaded machine. None of the 32 ended over 2, and the highest was 1.75.
Three had one region, where five had before: seed 1127 got two and ended at 1.10, and 1137 got three and ended at 1.23.
Of the 30 digests that we compared with the second sweep's, 12 differed. For each of those, 91b70f1 gave the new digest on this machine, so again the generated points differ.
