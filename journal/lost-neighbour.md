# One wrong row in 390 million

**How we knew.** Two runs on the same points gave different digests. The tests of exactness passed on both builds, and the wrong result passed the whole of `kestrel verify`, which compares only 6,000 rows with brute force.
Hashing both results in 131,072 buckets of ids showed one row: twelve of its neighbours lay at 0.42392, where a group at 0.42384 was missing.

**The cause.** A point beside dense groups has too many candidates to keep, so its receiver lists only the k nearest *to its sketch*, and those that may list it in turn. Pairs that the other region answers for are then left out.
We had argued that those "still come before all the rest". That is true of exact distances, and false of a sketch's.

A trace of the real job showed it. The farther group was nearer to the sketch, filled the k places, and was the other region's. The nearer group was ours, and was not listed. The one listed candidate, at 0.445, came from the reverse search.
So the sender judged that the nearest point there was beyond its shrunken radius, and never completed the point.

At `9dd3fd9` any reverse candidate made a point come whole, which hid the flaw. [Shrinking both ends' radii](fewer-bytes.md) removed that, so **the commits from there until `f4b138f` can lose a neighbour.**
It needs two dense groups at nearly one distance, with ranks on either side of the point's. Three runs of one build and plan were wrong, and four others on the same points were right.

**The cure.** A receiver may let the sender judge only if the nearest listed candidate is among the k nearest to the sketch (`Finding::has_nearest`). Otherwise the point comes whole. That was about 14 more points in one run of 390M.

**The test.** Thousands of random datasets with such groups found nothing, since the planner's borders avoid them. `crates/rounds/tests/protocol/any_rule.rs` first makes a plan, then lays groups, hubs and ties on its borders, and runs them under random rules.
With the bug, 16 of its 600 seeds fail; without it, 16,000 passed. It also caught eight other planted bugs. Its author, who wrote none of the exchange, read every bound and found no second flaw.

## What we learnt

- **Compare the digests of two runs with different plans.** It is the only check of every row that is affordable at this size. A repeat with the same plan made the same mistake.
- **Our first suspect was the newest change,** to the search for hubs. It was innocent.
