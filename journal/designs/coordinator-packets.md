# What a coordinator of one core spends it on

**The problem.** Among 400 machines the coordinator [got 0.35 of its core](../measurements/where-the-time-goes.md#with-teams-beside-the-release), and the network's tunnels most of the rest. Its own node had no task, as intended.

**What the report shows.** All attempts of a step have one start, so the gaps between starts show when the driver stood still. In `1200m-400-machines-groups`, from 100 to 400 s, no part of `search` or `match` began for 123 s, in gaps of over 0.55 s.
Most of those came **every 4.1 s, and lasted 0.7 to 1.9 s.** That is the period of the polls: the driver called all 400 workers in one go, and sent no task meanwhile.

**What a profile shows.** We ran 120 nodes on 40 hosts and four cores, with 3M points in 110 regions. The coordinator pings those at the same rate as 400.
Of its 88,000 packets in one job, 58,000 went to and from the stores, at about six for a ping. Of its Python's samples, 23% were in sending polls, 20% in sending tasks, and 7% in the progress. A poll costs as much as a task.

## The changes

Each ran alone, three times, in turn with the old code, on a machine at loads of about 200. All jobs had one digest. They took 14 to 39 s whatever the code, since the workers' four cores decided that. So only the counts mean much.

| Change | Figure | Old | New |
|---|---|---|---|
| From 64 nodes, at most 150 pings a second, and no more than 3 s apart | Packets with the stores, thousands | 46, 57, 41 | 26, 26, 27 |
| | The coordinator's CPU seconds | 3.6, 4.0, 2.9 | 2.6, 2.6, 2.8 |
| Polls go in turns of about 32 workers. We forced the 13 turns of 400. | CPU ms of the sixth longest burst | 10, 13, 6 | 3, 2, 2 |
| A large cluster publishes progress up to 2 s apart. We forced the 2 s. | Writes to etcd | 76, 98, 60 | 57, 41, 33 |
| From 64 workers, the schedule steps only on its ticks of 50 ms | Steps | 827, 930, 867 | 333, 264, 396 |
| All four | Packets, thousands | 74, 71, 88 | 49, 40, 60 |
| | CPU seconds for a second of the job | 0.18, 0.17, 0.16 | 0.16, 0.17, 0.13 |

Only the pings saved CPU time that we could measure. These jobs' steps are cheap, where [the full load's take about 4 ms](cheap-steps.md). **None of this has been timed on separate machines.**

**What it costs.** Among 400 nodes, a loss is noticed 0.8 s later in the mean. An event waits 25 ms for its step. A lost coordinator leaves an account of replication that is up to 2 s old.

**Not done.** Polls still take as many calls. Half as many would find a hung worker after 19 s in place of 11. Meters could ride on the receipts instead. Each verdict on a node is still a call to every busy worker.

## Two healthy machines that were called unreachable

In `eight-lost`, `index` began everywhere at 54.9 s. The first attempt failed at 61.3 s, and two hosts' failures are enough for a verdict, which came at 62.1. That verdict fails every call that waits for the node, and 194 attempts had failed by 67.5 s.
The other 32 of the 226 failures came at the real losses. The coordinator's own pings never wrote the two nodes off.

A reader allowed a store 4 s of silence, whatever the size of the cluster. After 1 s it drops an old connection and opens another. So we *infer* that a store which falls a second behind in a shuffle gets hundreds of handshakes, and then misses the rest.
A worker's limit now grows with the cluster, to 8 s from 66 hosts. We did not reproduce the fault. The price is that a task which first calls a dead node after the coordinator's verdict waits 4 s longer.

## A silent rack

More than two silent hosts were always taken for load, and asked again for 8 s. By the code, a rack of 20 was thus written off after 12 s or more.
With ten racks or more, silent hosts that all share one are now written off at once. Three random hosts do that less than once in a hundred.
