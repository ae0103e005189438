# Making a late failure cheap

A node lost in round three costs little CPU, under 1% of the job on 32 nodes. What it costs is a *chain*, during which nearly every
other node is idle: notice, route its shards again, index its regions, support, tighten, reach, finish. At the baseline
that took 7.9 and 8.6 s on 32 nodes; at `6591efb`, 2.3 and 2.7 s, the ordinary work of rounds three and four included
([baseline.md](../measurements/baseline.md)). The exchange changed in between too ([exchange.md](exchange.md)), so the gain is shared.

The 8-node figures below are single runs of `cards` 12.5M on a machine busy with other work. They show the shape of a
timeline, and are not benchmarks.

| Link | What shortens it | Evidence |
|---|---|---|
| Noticing | The coordinator pings every store ten times a second. A refusal counts at once. Silence counts after 1 s, or 0.4 s from round two on; the limit doubles whenever a verdict proves wrong. | From round three's start to the verdict: 0.04 to 0.08 s after a kill, 0.5 s after a freeze. |
| Tasks stuck on the dead node | The coordinator tells workers to give up on it, instead of each waiting out 4 s in a slot. | Stuck tasks lasted 4.1 s on average before, and 0.4 s after. |
| Barriers | Replies follow sketches, so a task waits only for its correspondents, not for a whole stage (`fbda9d0`). | On 32 nodes `finish` began 0.1 s after the kill, or before it. |
| Rebuilding small files | Scratch files that are small get an unsynced spare copy (`4d8defb`). | From round three to the commit: 0.7 s with spares and 1.9 s without; in a second pair, 0.3 s and 1.3 s. Neither pair had queries for the lost regions. |
| Sharing a core | A redo holds out 0.1 s for an idle node, and no ordinary task joins it there. | Not measured apart. Before it, redone routes took twice their CPU time. |

Spares count as replication. They stop at 5% of the input, need 0.5 of room under the limit, and are off with
`--regions`, so that one process still counts what a cluster would. Keeping a spare of *all* open points would have
added 0.19 on `cards` 50M, more than the forecast's allowed error, so we did not try it.

More regions did not help. With 24, 48 and 96 regions on 8 nodes, the time from round three to the commit was 1.3, 1.2
and 1.9 s: each redo is shorter, but more points are open.

**Not done.** The first link that remains is routing the dead node's shards again, about 0.45 s. Smaller shards would
spread it over more nodes; we estimate 0.3 s, at the price of more and smaller sections on large clusters.

## What each fault costs on 32 nodes

`bench/fault_costs.py` at `11bac5f`: `cards` 50M, one run of each, all with one digest, the first verified. **The
percentages that we wanted cannot be had from it.** Other tenants of the host held up its CPUs, and the undisturbed run,
which came first, was the slowest. The jobs are also shorter than the minute that we meant to test.

| Fault | Seconds | CPU redone | Straggler ratio | What the timeline shows |
|---|---|---|---|---|
| None | 35.9 | 1.1% | 1.13 | |
| Killed in round three | 24.4 | 0.2% | 1.12 | Committed 1.5 s after the verdict. Spares made every region's redo needless. |
| Frozen in round three | 27.7 | 0.0% | 1.19 | Committed 1.5 s after the verdict, likewise. |
| A tenth of its speed, from mid-search | 27.6 | 1.8% | 1.43 | Its long task started again, and ended last. |
| Coordinator's node killed in mid-search | 29.9 | 5.6% | 1.27 | The successor cancels all that is in flight. |
| Ray's head killed in mid-search | 28.1 | not counted | 1.29 | Every worker restarts, and attempts that die with the coordinator leave no receipt. |

In all five timelines the longest region took 8 to 11 CPU s, against 5.2 s in the baseline comparison, which had another
seed and an earlier planner. Nodes began to fall idle 4 s or more before round one ended. The likely cause, a second task
queued behind a very large region, is in [regions.md](regions.md). The planner now allows for it; these runs came before that.

## No task waits for fsync

A task writes its results on two hosts and returns, and both sync in the background. Before the commit the coordinator
asks every holder to confirm its files, and copies again what is missing or lags. On 32 nodes sharing one disk, the
commit came 0.02, 0.35 and 1.3 s after the last task.

## A stalled etcd

Two of the six baseline comparisons lost their coordinator with no fault injected, near the end of the job, when
the disk was flushing most. Their logs were not kept. Our explanation is that etcd, on the same disk, stalled for longer
than the 3 s lease. To test it we held the etcd leader's `fdatasync` for 4.5 s with `strace`: a worker lost its lease
in 3 runs of 6 with a lease of 3 s, and in none of 6 with 10 s.

So leases now last 10 s, and nothing urgent waits for one. Pings find dead nodes, and a standby unseats a coordinator
whose store is silent for about 2 s (`cluster/jobs/standby.py`). That is safe even when wrong, since the commit is fenced by the
key that the standby deletes. etcd should still have a disk of its own.
