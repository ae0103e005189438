# A stray point with a low id resized or split a group

**Found by** an independent check of [an earlier fix](group-width-by-lowest-id.md). The split and the fault in float64 came from reading the code for this one.

**How it showed.** Two repeated vectors 0.002 apart had a `k_distance` of 0.0015 if a stray point between them had the lowest id. A stray that was barely a near-duplicate left its set without an anchor, and so made two groups of one bot. In float64, an offset of 3e12 gave 0.0015 for 0.0021, and one of 1e300 split the group.

**Cause.** A linked set's anchor was its lowest id, wherever that lay. A float64 anchor travelled as a float32 and its remainder, which hold 48 bits, and nothing beyond 3.4e38.

**Fix.** The anchor is the set's densest point whose lower ids all have over three times its k-distance. No walk from such a point meets a lower id, so its vector is among those that were kept already. Each part of a set sends the members that are denser than all their lower ids, and one task merges those lists. Where no member stands out, the anchor is still the lowest id. Float64 anchors travel as their bits.

**What did not work.** Two others were dropped on paper. The point with the least k-distance cannot be found by a walk, which knows the ids of a list but not their k-distances, so far more vectors would be kept. The first point with a k-distance of zero would have done nothing for a bot whose copies differ in their last bits.

**Test.** `test_a_stray_point_with_the_lowest_id_neither_resizes_nor_splits_a_group` and `test_the_anchors_of_float64_keep_every_bit` in `tests/local/test_scores.py`. In 188 random jobs with 10,978 groups, [`verify`'s own computation](verify-took-groups-on-trust.md) agreed with every one.

**Cost.** About ln n members of 12 bytes for a part of n points, and at most 16 for each doubling of their k-distances. `score_definition` is 3 and `TASK_FORMAT` is 8, so a job that is running in an upgrade starts again. `k_distance` is still no diameter, which the manual says.
