# Far outliers were sent to regions that their balls missed

**Found by** an independent check of the limit on replication.

**How it showed.** Among 200,000 clustered points on twelve nodes, one in twenty was scattered 10,000 times as widely. The job had no fault. It was forecast at 1.03 and ended at 2.67: each outlier went to all 40 regions of the core.

**Cause.** A sender walks the plan with the longest support radius of any of its borders. It entered the sphere round the core by that radius, but the sphere added nothing to the bound of the cells inside. So they seemed to lie within the point's own radius.

**Fix.** The walk carries a floor, the largest distance to any sphere's part on the way down, and a cell's bound is the larger of that and its half-space. The proof, with rounding, is at `Sphere::gaps` in `crates/partition/src/sphere.rs`.
We did not turn the sphere into a tangent half-space, which faces could lean on: that serves only the inside, and needs a longer proof.

**What did not work.** The bound alone was not enough. Of 84 jobs on spoilt data, three still ended over 2, since [the forecast](wide-balls-were-not-forecast.md) missed what outliers truly cost.

**Test.** `a_sphere_bounds_every_cell_beyond_it` fails without the fix. `the_bound_of_a_sphere_holds_where_it_is_tight` puts points on the sphere and in line with its centre, at every scale. Both are in `crates/plan/tests/bounds.rs`.
A differential fuzzer with outliers and ties found no wrong row among 6.5 million, in 216 jobs.

**Cost.** One float64 distance for each sphere that a walk enters. No format changes.
