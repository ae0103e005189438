# Scores were wrong at both ends of float32's range

**Found by** an independent check of the scores. The lower end was a lead from a reading of the code.

**How it showed.** Three rows that held the largest float each had a `lof` of 7.2e35, where the definition gives 7.2e35, 1.0e36 and 2.1e36. Scaling 3,000 points by 2^-136, which is exact for them, changed 2,298 default scores; 2^-133 changed none.

**Cause.** Distances and factors were capped at the largest float. The leading bits of a subnormal k-distance do not give it to 3%. Only float64 in Python was checked.

**Fix.** The engine refuses such a job, so every way in does. The default score is a rank, so it is not refused at the upper end: points beyond the largest float share the first rank and are all listed first. A refusal there would let one row stop 30 nights. Distances beyond 3.4e38 are stored as infinite, so they must tie. Those from 1.1e38 up to there could be ordered, but only by a third definition of the score, which an earlier `verify` would reject. [That came later](measures-tied-at-the-largest-float.md).

**Test.** `test_scores_that_float32_would_change_are_refused` in `tests/local/test_scores.py`. Two older tests asked for scores that are now refused, and use 8e37 and 1e-36. A third, `any_cluster_gets_the_answer_of_one_region`, takes the default score in place of `lof` where it draws such points.

**Cost.** One more pass over each region's k-distances, under `lof` and `k-distance`.
