# Queries among repeated vectors took seven times `--memory`

**How it showed.** Four million rows that repeated 100 vectors, with `--queries` and k = 1,000, peaked at 910 MiB under a limit of 128.

**Cause.** The points of such a job get no lists, so they are planned as if k were 20. The planner then expected 21 copies of a vector from each shard, and 1,001 came.

**Fix.** The planner is told the queries' k for that count (`Lists::OfQueries`). A vector that was sampled many times now also counts as many rows, or the margin for the sample's error would have refused the job.
No segment is forecast to be smaller than the copies of one vector, which cannot be parted. The case peaks at 97 MiB.

**Test.** `test_queries_among_repeats_are_planned_for_all_the_copies_that_travel`.
