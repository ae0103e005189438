# A test of strips failed for some seeds

**Found by** a developer who [repeated every test that draws at random](../measurements/rare-failures.md). It failed twice in the first hundred or so runs.

**How it showed.** `a_strip_keeps_the_points_on_its_edge` said that a walk with strips had left out a region.

**Cause.** The test was wrong. It compared a walk that knows the query's own radius with one that does not. The two lean on different faces, so either may prove the better bound.
In the case that was examined, the region was left out without any strip too. Its nearest point lay at 1.74 times the radius.

**Fix.** A walk with strips must name exactly the regions that the same walk names without them. That walk must name every region in which brute force finds a point within the radius, which the old test did not check.

**Test.** The same, and `strips_are_not_blamed_for_a_tighter_bound` with both cases.

**Cost.** None.
