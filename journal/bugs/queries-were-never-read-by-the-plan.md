# The plan of a job of queries never read a query

**Found by** testers of ba6d3ef2, and by the first whole night on 400 machines.

**How it showed.**

- A day whose features came in reverse order ended near a replication of 3 on twelve nodes, and at 11 in 400 regions, with an ordinary day's forecast and no warning. So did queries from new clusters.
- With `--k 100` on small clusters a job ended far over 2, for a forecast of 1. With `--k 500` its result was forecast at a tenth of its size, and filled the disk.
- Queries that lay together, away from the points, passed `--memory` several times over. On a cluster, worker after worker was killed, and the job failed.
- An ordinary day at full size had 90 parts in each of 400 regions, and left 71,280 files.

**Cause.** The planner was told of the points alone, with a k of at most 20, and took the queries to lie as the points do. Parts were sized as if all queries fell in one region and visited no other.
`query-home` then built a copy of each query for every region that its ball touched, and held them all.

**Fix.** [Probes are drawn from the queries](../designs/plans-for-queries.md), with the true k. Each region gets the parts that its own queries and its visitors need.
A task stores each block of whole queries as soon as it has made it. Where those would pass the limit, queries [travel by sketch](../designs/queries-by-sketch.md).

**Test.** `tests/local/test_queries.py`: the forecasts of bytes and of disk, `test_only_a_busy_region_has_many_files`, and `test_a_task_whose_queries_visit_every_region_stays_within_memory`.

**Cost.** One process now scans its points for the probes whenever it may take several regions. A day far from the past takes up to half as much CPU time again by sketch, and may run in fewer regions.
With 3 million points, 100,000 ordinary queries and 200 MiB, one run took 21 s of CPU in place of 24, and left 16 files in place of 76.
