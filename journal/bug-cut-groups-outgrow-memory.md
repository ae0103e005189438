# Millions of tiny groups of near-duplicates can outgrow `--memory` (open)

**How it showed.** With `--scores` and k = 1, 3.4 million points in 64 regions, seven in eight of them near-duplicates, peaked at 150 MiB under a limit of 64, in `score-rank`.

**Cause.** One task joins the parts of all groups that a border cuts. A group has more than k points, so with a small k there can be a part for every few points of the job. Each took about 200 bytes.

**Fix.** In part. The task decodes one segment's parts at a time, and joins them in a sorted table with a union-find, at about 50 bytes for each. That still grows with the data.
No part can be dropped for being small, since many may join into the largest group. A bound would take rounds of joining among the regions, which were not built.
Failing the job at that point would throw away a finished search, and the planner's probes cannot tell how many groups there are.

**Test.** `test_half_a_million_parts_of_groups_are_joined_within_memory` for the fix. `test_what_one_task_reads_to_join_groups_does_not_grow_with_the_data` is expected to fail.

**Cost.** The parts are decoded three times. The groups are the same.
