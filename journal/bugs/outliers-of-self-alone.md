# `outliers()` crashed when each list held only the point itself

**How it showed.** `kestrel.knn(points, 1, include_self=True, scores=True)` returned scores, and its `outliers()` raised a bare `ValueError`.

**Cause.** The engine scores by one other point, but that column was cut from the result, and the ranking expected it.

**Fix.** The result keeps it for `outliers()`, which shows the neighbour and the distance behind each score.

**Test.** `test_lists_of_only_the_point_itself_have_outliers`.
