# Regions of about k points took four times `--memory`

**How it showed.** Under a limit of 128 MiB, 16,000 points of noise at k = 1,000 with `--regions 16` peaked at 583 MiB, and 30,000 at k = 300 with `--regions 128` at 207, in `shrink`.

**Cause.** The planner counted the pairs that remain once radii have shrunk, as far as its probes list them. But `shrink` holds all the pairs within the home radii, and in so small a region those reach
across most of the data. A region of no more than k points gives no finite radius at all, so nothing shrinks, and every other region tells each of its points k neighbours.

**Fix.** The planner counts both. The pairs before shrinking are the median probe's, extrapolated beyond its list, or more if the region is not much larger than a list.
A region of up to 1.5k points is allowed k pairs from every other. Such jobs get segments until that fits.

**Test.** `test_skewed_points_stay_within_memory_and_get_the_same_rows[little_noise]`.

**Cost.** Those jobs have more segments, and are refused without `--insist` if 64 are too few. The plans of `ledger` and `cards` are the same.
