# On fewer than 20 hosts, the plan kept too little room for the loss of one

**How it showed.** On 6 hosts, a job that was forecast at 1.48 lost a node in round three, and ended at 2.35.

**Cause.** Both the plan and the schedule capped the share that might be lost at a twentieth.

**Fix.** Both keep room for the bytes of the largest host's real share. Only the optional copies for helpers are still capped. If no plan has that room, the planner keeps room for a twentieth as before, and warns before any data moves.

**Test.** `a_small_cluster_keeps_room_for_a_whole_host_or_says_that_it_cannot`. Two older tests of the planner have a higher limit where theirs had no such room: on four hosts, and for a plan of several regions. They keep the old limits elsewhere. Over 2,880 mixes of hosts, limits, memory and disk, the larger room refused no job that the smaller one took.

**Cost.** Connected data on a small cluster may get fewer regions, and so take longer. A plan of few regions counts one whole region as lost, however many hosts there are. A higher `--max-replication` buys the time back.

On 1M points of `ledger` with scores, all on five shared cores, the first node to begin each stage was killed in turn. Every job had the same digest.

| Stage | 6 hosts | 24 hosts |
|---|---|---|
| no fault | 1.33 | 1.55 |
| `route` | 1.45 | 1.58 |
| `index`, `profile`, `price`, `balance`, `search`; or `home` | 1.46, 1.73, 1.61, 1.64, 1.45 | 1.61 |
| `sketch`, `match` | 1.73, 1.69 | 1.63, 1.63 |
| `refine`, `measure`, `shrink`, `complete`, `answer` | 1.82, 1.52, 1.75, 1.57, 1.59 | 1.63, 1.64, 1.64, 1.67, 1.68 |
| `merge`, `resolve`, `finish` | 1.59, 1.58, 1.59 | 1.68, 1.67, 1.68 |
| the five stages of the scores | 1.34, 1.34, 1.34, 1.34, 1.35 | 1.61, 1.55, 1.55, 1.55, 1.55 |

On 6 hosts the plan is as at 6ea3dbd, and two calm runs took 12.8 and 7.4 s, against 6.9 and 7.1 s. On 24 it has 12 regions for 13, and they took 14.1 and 12.0 s, against 17.6 and 15.0 s.
Other work shared those cores, so the times show no more than that the cost is small there. In the simulation, 400 nodes on 80 hosts ended between 1.74 and 1.93, whichever stage was beginning when a host was lost.

With default options on 6 hosts of two nodes, the same points have 12 regions and end at 1.44. Both nodes of the first host to begin each stage were then killed in turn,
and stayed down until the job had committed. These are all the runs, and each had the same digest.

| Stage | Replication |
|---|---|
| `sample` | 1.45 |
| `survey` | 1.45 |
| `limit` | 1.45 |
| `scan` | 1.45 |
| `plan` | 1.51 |
| `route` | 1.57 |
| `home` | 1.57 |
| `check-ids` | 1.57 |
| `resend-ids` | 1.58 |
| `recheck-ids` | 1.58 |
| `sketch` | 1.60 |
| `match` | 1.62 |
| `refine` | 1.63 |
| `measure` | 1.63 |
| `shrink` | 1.65 |
| `complete` | 1.69 |
| `answer` | 1.78 |
| `merge` | 1.68 |
| `resolve` | 1.71 |
| `finish` | 1.78 |

The same on 24 hosts of two nodes is in [a later entry](small-regions-crowded-on-a-host.md).
