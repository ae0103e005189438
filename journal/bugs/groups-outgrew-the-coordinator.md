# Every repeated vector took memory in the coordinator

**How it showed.** With `--scores`, 16.5 million points with 3 million repeated vectors left 349 MB of receipts, and the coordinator's worker peaked at 1,110 MiB.
That grew with the data, and a new coordinator reads all receipts at once, so a large job could have killed each in turn. No released commit had it.

**Cause.** To [count groups whole](miscounted-groups.md), tasks put in their receipts every part that might continue elsewhere: two or more for each repeated vector.

**Fix.** A shard tells each vector's home how many copies it kept back, so the home knows a group of equal vectors whole, and drops all but its 200 largest groups.
Those, and the parts that a border cuts, go in a file to `score-rank`, which joins them and reports 200 groups. The same job now leaves 0.8 MB of receipts, the worker peaks at 406 MiB, and the groups are the same.

**Test.** `thousands_of_groups_reach_the_coordinator_only_as_the_largest`, and `test_hundreds_of_repeated_vectors_are_counted_whole` for the counts.

**Cost.** Two new kinds of file, which count as replication: it rose from 0.43 to 0.45 in that job of four dimensions. The excess counts are stored on two hosts, so that a loss while scoring still repeats no search.
`score-rank` now runs for every scoring. Its memory still grew with the groups that borders cut, which was [mended later](cut-groups-outgrow-memory.md). A receipt's `duplicates` became `duplicate_groups`.
