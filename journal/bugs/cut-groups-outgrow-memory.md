# Millions of tiny groups of near-duplicates outgrew `--memory`

**How it showed.** With `--scores` and k = 1, 3.4 million points in 64 regions, seven in eight of them near-duplicates, peaked at 150 MiB under a limit of 64, in `score-rank`.

**Cause.** One task joins the parts of all groups that a border cuts. A group has more than k points, so with a small k there can be a part for every few points of the job. Each took about 200 bytes.
A sorted table brought that down to 50, which still grew with the data. No part can be dropped for being small, since many may join into the largest group.

**Fix.** The task joins in passes (`crates/rounds/src/scores/groups.rs`). Segments send their parts in blocks, which it reads one key at a time. Parts and joins then wait in spools, which set full batches aside
on the node's own disk, as checksummed drafts of its store. A pass carries out as many joins as its table holds, each of which replaces an id by a lower one, and renames all that remains.
When no join is left, every part has its group's lowest id, and further passes add them up. The groups are the same for any size of table.

**Test.** `test_the_parts_of_tiny_groups_are_joined_within_memory`, `groups_that_are_joined_in_many_passes_are_those_of_one_region`, and on a cluster `test_groups_that_are_joined_on_disk_are_counted_whole`.
The first replaces a test that bounded the bytes that the task reads. Those still grow, but it no longer holds them together.

**Cost.** An ordinary job has one block from each segment and one pass, never touches the disk, and asks each holder once more, to learn that there is no second block.
Otherwise the passes grow with the parts over the memory, and so the time grows as their square: 300 million parts on a node of 4 GiB would take about 50 passes. The planner does not count their room on disk.
