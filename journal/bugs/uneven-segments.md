# Points that tied on a cut all went to one segment

**How it showed.** Three million points, with a few values of -1e30 in four constant columns, peaked at 751 MiB under a limit of 128.

**Cause.** The huge values set the widest direction, and along it all other points were equal. `Plan::segment_of` sent every tie the same way, while the forecast took the segments to be equal.

**Fix.** Ties are parted by a hash of the vector, at a threshold that the sample gives, so equal vectors still share a segment. To keep segments compact, the planner first tries the tied rows' own widest direction. The case peaks at 109 MiB.

**Test.** `points_that_tie_on_a_cut_are_shared_among_segments`, and `test_skewed_points_stay_within_memory_and_get_the_same_rows[huge_values]`.

**Cost.** The plan's file has one more number for each cut, so a job with segments cannot span the upgrade.
