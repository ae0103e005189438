# Planning a job of queries from its queries

**The problem.** The planner saw only the points. But what a query costs depends on where it lies. With 11.6 million points of `ledger` in 400 regions:

| Other regions for each query | Ordinary | Encoder 30% off | Features reversed | New bot |
|---|---|---|---|---|
| Hold a true neighbour | 1.8 | 2.6 | 4.9 | 3 |
| Touched by its ball | 23 | 75 | 253 | 188 |
| With a second home | 21 | 71 | 249 | 185 |
| In four waves, nearest first | 19 | 68 | 244 | 184 |
| Given the true radius | 19 | 68 | 244 | 184 |
| With 256 balls around each region | 23 | 75 | 245 | 166 |
| With 100 regions | 10 | 28 | 80 | 61 |
| The busiest region's queries, over the mean | 4 | 13 | 66 | 400 |

So better radii save under a fifth. Drawing regions from both sets lost too: on the reversed day 160 of 400 had under k points, and visits rose to 373.

**The choice.** Regions are still drawn from the points, with at most 256 probes among them. From 1,024 to 4,096 further probes are queries. They take the place of the main job's added probes, scan the points with the true k, and are followed through each draft.
The usual rule then takes fewer regions if the limit demands it, or warns.

With 600,000 points, 40,000 queries and 60 fixed regions:

| Day | Replication | Forecast |
|---|---|---|
| Ordinary | 1.77 | 1.78 |
| Features reversed | 4.78 | 4.90 |

**Parts are counted for each region.** The layout has the largest count, and the plan lists how many each region uses. The others are idle tasks, which never run and write no file.
A region gets enough parts for memory, and further ones for helpers only if it has one and a half times a worker's share of the work.

**Memory.** A region's count of probes is raised by two standard errors. To that are added as many queries as six probes stand for, since so many may be of a kind that no probe met. A part then gets half of what the index leaves.
What a task sends whole does not depend on that forecast: it keeps a bit for each visit, and stores each block as it is made.
What a task is sent is still read at once, so that rests on the forecast and its margins. Reading it in turns would change how a worker keeps and counts its inputs across attempts.
