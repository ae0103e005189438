# On whole numbers and categories, a job copied three times its forecast

**How it showed.** With no fault, a lattice of 7 dimensions in eight regions was forecast at 0.89 and ended at 2.74. Binary features went from 0.60 to 1.37, and rows of two categories from 2.7 to 10.5.
The planner chooses its regions by that forecast, so such a job could pass its limit on replication with no warning beforehand.

**Cause.** Where float32 distances from different regions are equal, the exact ones are asked for, at eight bytes each. That is one distance in 100,000 on real-valued data, so the forecast left it out.
On such data it is most of them, and a region also tells all that tie for the last place, up to k.

**Fix.** Each probe counts its listed points abroad whose distances equal those of another region's points, and the forecast adds their answers and their exact distances.
The three are now forecast at 3.09, 1.66 and 9.3.

**Test.** `test_the_forecast_holds_where_distances_tie_exactly`.

**Cost.** Such data may get fewer regions, or the direct exchange. The forecasts of `ledger` and `cards` are the same to four decimals.
