# A dense group inside a cloud took six times `--memory`

**How it showed.** 8,000 vectors that were equal but for rounding, in the middle of 30,000 others in 64 dimensions, peaked at 1,562 MiB under a limit of 256.

**Cause.** The group crossed the border as hubs, whose join had no limit. It relied on local radii shrinking between batches, and they do not if the distances tie in float32, or if the other region answers for the pairs.

**Fix.** Since `04d7567` a batch has a limit on its matches, and a hub that finds more than its share is put back for a smaller batch. A lone hub always fits, so none is lost. The case peaks at 191 MiB.

**Test.** `test_skewed_points_stay_within_memory_and_get_the_same_rows[rounded_copies_in_a_cloud]`, and `test_points_that_a_whole_cloud_would_list_are_searched_for_within_memory`.

**Cost.** Up to 2.7 times the CPU time, on such data alone ([memory](../designs/memory.md)).
