# What the sweep spends beside its tests

**The problem.** `match` and `search` take 231 of a machine's 304 CPU seconds at the full load, and most of both is the sweep of a pair of clusters.
We looked for gains that need no new bound, in a profile of a dense job, instruction by instruction.

**The outcome.** A join takes 0.88 of its time, and a part of the search at home 0.92. No bound or margin changed.

## The workload

A region of 3.0M points, cut by two planes from 11M that are as dense as the full load's. Its queries are a million points from beyond those planes, in two calls, with
radii 4% over their true ones and a sketch's errors. They have 6.4 matches each. At home it searches three of 16 parts. The versions ran at once on one core of a crowded Xeon,
held to AVX2, and found the same pairs and lists. **We did not time any of this on AMD,** where the first change below probably gains less.

| CPU µs, in three runs | Before | After |
|---|---|---|
| The join, for each query | 17.5, 17.8, 17.5 | 15.6, 15.7, 15.4 |
| At home, for each point | 19.9, 19.8, 19.6 | 18.1, 18.1, 18.5 |
| Making the groups, for each point | 0.80, 0.79, 0.79 | 0.86, 0.85, 0.87 |

A whole job of those 11M points, in 4 regions of 16 parts, took 296, 303 and 308 CPU seconds, where it took 317, 321 and 327. Each pair ran at once on three cores, with the digest `c44e1a95`.
It sends few sketches, so it is mostly the search at home. Where many pairs pass, nothing changed: lists of 100 took 11.1 s for 11.3, and a search by radius 8.4 for 8.4, in one run each.

## Each change

Each was timed once, by itself.

| | The join | At home |
|---|---|---|
| The test's loop is a function of its own, with no index in a strip's addresses. Results are read for 1,024 tests at a time, with no branch on a hit. A strip's list is made before the tests of the one before. | 5% | 5% |
| The next group is fetched 16 lines before each strip, and not in a burst for each block. What is left is not fetched. | 3% | Not used: it gained 0.5% |
| In the last pass of k-means, a point may move to any of 128 clusters, where it was 32. | 3% | Under 1% |
| The same for queries, with two passes for three. | 1% | |

We tried fewer clusters in k-means to save its time, and that showed the way. With 16 the join was 7% slower, and with 8 it was 15%. A row that stays in the wrong cluster sticks out towards the
right one, and the farthest row of each side decides how many of the other are sorted. So the reach of the last pass matters more than the number of passes.

## What gained nothing

| Idea | Result |
|---|---|
| 256 clusters in the last pass; 128 in all four; 128 in twelve | 1%, 0.6% and about 2% more in the join, for groups that cost 1.15, 1.25 and 3 times as much |
| Groups or blocks of 0.7 to 1.5 times the size, with the better clusters | Level, or up to 3% slower |
| Queries whose reach is over 1.2, 1.4 or 1.8 times their block's median get blocks of their own | 6%, 3% and 1% slower. Those blocks are wide. |
| A counting sort that notes each point's rank, so that its second pass changes no count | 2% slower |
| Twice the buckets | Level |
| A radix sort of a cluster's members | 0.5%, so it was left out |
| No prefetches in a projection, or of the listed queries | Within 1%. They stay, since they gained on Zen 5. |
| No fetching of the next group at all | 1.5% slower than the new way, and so faster than the old on this machine |

## What is left

Of a join, the tests are now 35%, projecting 13%, sorting points into strips 17%, listing and thinning queries 12%, and checking candidates 4%.
Outside the search, no function had over 0.5% of the job's time, so we left decoding, `sketch` and `measure` alone. The operating system had 1.5%.
