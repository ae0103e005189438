# Small regions crowded on some hosts, so losing one cost more than the plan had room for

**How it showed.** `bench/lost_hosts.py` ran 1M points of `ledger` with default options on 24 hosts of two nodes, all on four shared cores. In each stage in turn, the host of the first task to begin
was killed whole, and stayed down until the job had committed. No job passed 2. But two ended at 1.92 and 1.94, because the lost host had three of the 14 regions, and the plan keeps room for one.
In every run some host was given two regions, while ten or more had none.

**Cause.** Regions that have parts are dealt to hosts. A region that is searched whole went to any idle node, and so did a speculative attempt, which takes the region along if it wins.
With fewer regions than nodes, all the nodes of one host could each get one.

**Fix.** Of the nodes that are otherwise as good, such a task goes to the one whose host has the fewest regions for its size (`RegionsByHost` in `crates/scheduler/src/placement.rs`).
It is a preference among the nodes that are free: no task waits for a better host.

These are all the runs on those points. Each had the same digest, and a forecast of 1.57. In several, nodes were also taken for slow, since they were short of CPU.

| Host lost in | Before | After |
|---|---|---|
| no host lost | 1.50 | 1.61 |
| `sample` | 1.50 | 1.50 |
| `survey` | 1.61 | 1.55 |
| `limit` | 1.50 | 1.50 |
| `scan` | 1.56 | 1.57 |
| `plan` | 1.56 | 1.63 |
| `route` | 1.54 | 1.56 |
| `check-ids` | 1.58 | 1.57 |
| `resend-ids` | 1.66 | 1.56 |
| `recheck-ids` | 1.56 | 1.56 |
| `home` | 1.68 | 1.56 |
| `sketch` | 1.69 | 1.70 |
| `match` | 1.75 | 1.68 |
| `refine` | 1.78 | 1.70 |
| `measure` | 1.80 | 1.69 |
| `shrink` | 1.86 | 1.58 |
| `complete` | 1.92 | 1.60 |
| `answer` | 1.65 | 1.61 |
| `merge` | 1.94 | 1.61 |
| `resolve` | 1.68 | 1.73 |
| `finish` | 1.66 | 1.65 |

Two more jobs ran before the fix, on 2M points in 24 regions, and lost no host. Other work starved their nodes, of which a dozen were taken for slow. They ended at 1.73 and 1.83, for a forecast of 1.62.

**Test.** `small_regions_are_spread_over_the_hosts_so_that_losing_any_costs_one_region`, in the schedule's simulation. Without the fix, its 12 regions lie on 8 of 12 hosts, three of them on one.

**Cost.** Time, in two cases that the simulation shows. Both are jobs whose regions are searched whole, and are fewer than the nodes.

- A very small host gets a region too, and has no idle cores to lend it. Eight regions on hosts of 16, 16 and 1 nodes took 10.0 s for 6.2, in the mean of 12 seeds.
- If more than a fifth of the nodes are slow, not all are taken for slow. Their hosts lose regions, and so attract the next speculative attempts.
  With five slow hosts of twenty, 60 regions took 123 s for 80, in the mean of 10 seeds. With two slow hosts they took 24 s for 25.

On hosts of one size with no fault, jobs were as fast or faster. At 1,000 nodes the 99th percentile of a step was 62 ms for 24, and with a quarter of them slow 447 for 378, in single runs.
