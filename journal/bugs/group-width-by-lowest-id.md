# A group's width depended on its lowest id

**Found by** an independent check of the scores.

**How it showed.** Three repeated vectors in a row, 0.001 apart, had a `k_distance` of 0.001 or 0.002, according to which had the lowest id.

**Cause.** Each linked set was measured only from the group's first.

**Fix.** Every pair of its anchors is measured.

**What an independent check of the fix found.** A stray point between two repeated vectors can be a set's anchor, which gave 0.0015 for 0.002. The true diameter would need the vectors of all members in one task, and the scoring stages have none. So the manual's definition now names the anchors. Measuring every repeated vector would send up to one in k + 1 of all vectors to that task, and compare each pair. Any bounded choice among them can miss the farthest pair. [A better anchor](stray-point-as-anchor.md) mended it.

**Test.** `test_a_groups_width_does_not_depend_on_its_ids` in `tests/local/test_scores.py`.

**Cost.** At most 8.4 million distances in one task, for one group of 4,096 sets. Committed results keep their widths.
