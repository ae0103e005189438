# The outliers of queries stopped at the number of points

**Found by** an independent check of the questions.

**How it showed.** Of 20,000 queries among 1,000 points, `outliers(5000)` gave 1,000. It raised NumPy's or Arrow's error for a large k, or negative ids.

**Cause.** The ranking took the number of rows, the lists' length and the type of the ids from what the report says of the points.

**Fix.** It takes the number of queries, and the length and the type from the rows themselves.

**Test.** `test_all_queries_are_ranked_though_they_outnumber_the_points` in `tests/local/test_comparisons.py`.

**Cost.** None.
