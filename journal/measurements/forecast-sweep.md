# Undisturbed jobs on spoilt data

`bench/forecast_sweep.py` runs 210 jobs with default options, on real clusters of 4 to 30 one-core nodes on one machine. They have 0.1M to 5M points, with outliers, wild features, sentinels, heavy tails, flags, bots, or two of those.
Their seeds, 1000 to 1209, had no part in [the forecast's design](../designs/forecast-on-spoilt-data.md).

With 91b70f1, [five jobs ended over 2](forecast-sweep-before.csv), and the worst at 2.78.
