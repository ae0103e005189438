# Lists that end among ties took four times `--memory`

**How it showed.** Under a limit of 128 MiB, 9,730 rows with two of 140 categories each peaked at 548 MiB, at k = 400 in four regions.
A cloud of 24,000 points in 48 dimensions with a bot of 4,000 at its centre peaked at 505, at k = 500 in two.

**Cause.** The planner allowed a point whose list ends among ties k pairs from each region in reach. That holds for a query. But a point that is served by support finds its pairs in reverse,
and keeps up to 3k or 4k from each *segment* that sends it any. So more segments made each smaller and the senders more numerous, and memory stayed where it was.
A pair that ties also takes twice the usual bytes while it is merged.

**Fix.** The planner counts the reverse pairs of each region's probes. A region where they would not fit is marked in the plan, and sends no profiles. Its borders then have no rule, as any border with too few
sampled points has none: only queries cross, and each is told k. Any rule is exact, so no proof changes. Two probes in each region are ignored, so that chance marks none in a large job. The bytes of ties count towards the parts.

**Test.** `test_skewed_points_stay_within_memory_and_get_the_same_rows[pairs_of_categories]`. The two cases above now peak at 157 MiB and 163, with the interpreter's 45.

**Cost.** Both ends of a pair cross such a border, so replication about doubles there: from 11 to 25 in the first case, and from 6 to 10 in the second. It happens only where the task would have outgrown its memory.
The plan's file has a third block if any region is marked.
