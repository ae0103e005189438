# Points about 1e38 from all others shared the highest default score

**Found by** an independent check of the scores.

**How it showed.** Points at 2e38 and 3e38 had the same score. Beside a tight cloud, the local measure tied likewise.

**Cause.** A measure is up to three times a distance, or a ratio of two. It was capped at the largest float32 before it was ranked by its bits.

**Fix.** A measure is never negative, so its exponent now carries into the sign bit. Every measure below the cap keeps its bits, and so every other score stays as it was. `verify` and `score` do the same. Results of the second definition are still verified with the cap. Distances beyond 3.4e38 must tie: scores follow from the lists, and those hold them as infinite.

**Test.** `test_points_beside_the_largest_floats_are_ranked_by_their_distance` and `test_measures_beyond_the_largest_float_are_ranked_like_any_others` in `tests/local/test_scores.py`.

**Cost.** `score_definition` is 3. The `verify` of `91b70f1` may reject a new result that has such points, and a remake of an old one gives them their new scores.
