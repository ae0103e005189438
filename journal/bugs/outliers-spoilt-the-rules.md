# A few outliers left a border without a useful rule

**Found by** a sweep of jobs on spoilt data.

**How it showed.** With 5% of outliers, two regions sent 0.73 sketches for each point, where 0.42 were forecast.

**Cause.** The support radii that a border tries are shares of the 97th percentile of its radii. With over 3% of outliers they were all of the outliers' scale, and none was any use. So both ends of every pair travelled.

**Fix.** Radii of over eight times the border's median have no say. Any rule is exact, so no bound changes. That job fell from 1.36 to 1.15.

**Test.** `test_outliers_leave_the_other_points_their_rule` in `tests/local/test_forecast.py`.

**Cost.** A border still has one rule, so the points of its rarer scale cross as queries.
