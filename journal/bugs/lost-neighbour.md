# A point beside two dense groups lost a true neighbour

**How it showed.** Two runs on the same 390 million points gave different digests. The tests of exactness passed on both builds, and the wrong result passed the whole of `kestrel verify`, which compares only 6,000 rows with brute force.
Hashing both results in 131,072 buckets of ids showed one row: twelve of its neighbours lay at 0.42392, where a group at 0.42384 was missing. Data that is aimed at it shows it with 890 points.

**Cause.** A point beside dense groups has too many candidates to keep, so its receiver lists only the k nearest *to its sketch*, and those that may list it in turn. Pairs that the other region answers for are then left out.
We had argued that those "still come before all the rest". That is true of exact distances, and false of a sketch's.

A trace of the real job showed it. The farther group was nearer to the sketch, filled the k places, and was the other region's. The nearer group was ours, and was not listed. The one listed candidate, at 0.445, came from the reverse search.
So the sender judged that the nearest point there was beyond its shrunken radius, and never completed the point.

Any reverse candidate used to make a point come whole, which hid the flaw. [Shrinking both ends' radii](../designs/fewer-bytes.md) removed that, so **the commits from `3ee1434` to `6ea3dbd` can lose a neighbour.**
It needs two dense groups at nearly one distance, with ranks on either side of the point's. Three runs of one build and plan were wrong, and four others on the same points were right.

**Fix.** Since `04d7567`, a receiver lets the sender judge only if the nearest listed candidate is among the k nearest to the sketch. Otherwise the point comes whole. The proof is beside `Finding::has_nearest`.
An independent reading, with the cases of ties, repeated vectors, several segments and an empty list, found it exact. So we did not take the blunter cure, that every point with a missing candidate comes whole.

**Test.** Thousands of random datasets with such groups found nothing, since the planner's borders avoid them. `crates/rounds/tests/protocol/any_rule.rs` first makes a plan, then lays groups, hubs and ties on its borders, and runs them under random rules.
With the bug, 16 of its 600 seeds fail; without it, 16,000 passed. It also caught eight other planted bugs.
In `tests/local/test_dense_groups.py`, `test_a_stray_between_two_dense_groups_lists_the_nearer` has the 890 points, and `test_regions_change_no_row_beside_dense_groups` has so many groups that no border can avoid them. Both fail with the bug put back.

**Cost.** About 14 more points came whole in one run of 390 million.

## What we learnt

- **Compare the digests of two runs with different plans.** It is the only check of every row that is affordable at this size. A repeat with the same plan made the same mistake.
- **Our first suspect was the newest change,** to the search for hubs. It was innocent.
