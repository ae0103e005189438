# Scale: 400 nodes, and 3M points for each node

The aims are 200M points on 1,000 nodes, and 1.2 billion on 400. **Neither is in this file**, in which nothing ran on
more than one machine; [full-load.md](full-load.md) has both. We measured the two
halves apart: many nodes with few points, and few nodes with their full share.

All figures are from `bench/scale.py` at `d13c5e3`, on an otherwise idle virtual machine: 32 CPUs of an AMD EPYC without
AVX-512, 128 GiB, one disk, loopback. The data is `cards` with fresh seeds, k = 20, and nodes have one core and 4 GiB.
**Each column is one run.** The later changes to placement and region sizes (`9eb1929`, `2d20ad1`) are not in them.

## 400 nodes on 40 hosts, 20M points

That is 12.5 nodes to a CPU, so the times say little about real machines. `up` took 27.6 s and ingest 9.2 s. The lost host's
supervisor, raylet and ten nodes got SIGKILL as round three began. Both jobs passed `kestrel verify --here`, in about 40 s.

| | Undisturbed | A host killed | Undisturbed, at `11e5830` |
|---|---|---|---|
| Submit to commit, s | 53.3 | 39.1 | 64.1 |
| CPU s in tasks | 377 | 240 | 432 |
| Replication (forecast 1.10) | 1.41 | 1.26 | 1.39 |
| Tasks redone, of about 3,600 | 131 | 66 | 119 |
| Digest | 85d51bf1 | 85d51bf1 | 85d51bf1 |
| Coordinator: CPU s, peak MiB | 14.6, 485 | 12.3, 480 | 18.4, 491 |
| Ray's head | 3.2, 102 | 3.0, 100 | 4.0, 103 |
| The busiest etcd member | 26.0, 181 | 20.0, 159 | 34.3, 145 |
| The machine's peak: threads, GiB | 23,768, 108 | 23,938, 105 | 23,385, 106 |

The cluster was restarted before the second job. We do not know why that one was the faster; it does not show that a loss is
free. From the kill to the commit took 8 s.

- **The job finishes.** An earlier try at 256 nodes did not ([store.md](../designs/store.md)). In the undisturbed job at `d13c5e3`, no node was
  taken for dead, and in the other only the ten that were.
- **Healthy nodes are called slow.** In the undisturbed job 81 verdicts said so, and 64 gave up waiting for such a node. The
  redone work put replication 28% above its forecast. Nodes that share a CPU twelve ways do get uneven shares; we left the rule alone.
- **Everyone talking to everyone is the main cost.** `home` took 20 to 33 s, while its tasks' own CPU time, spread over the
  machine, explains 5 to 8. Meanwhile each worker opens a TLS connection to each store, 160,000 in all. Memory rose
  by about 150 MB a node during the job. We suspect those connections for both, but took no profile.
- **The control plane was not the limit, but has no great margin.** The coordinator used 30% of a core, and an etcd member 50%.
  If that grows with the nodes, 1,000 will need more than one core for each etcd member, and most of one for the coordinator.
- **What failed.** In the run at `11e5830`, `kestrel verify` then started on all 400 workers at once, and the machine ran out of
  memory: etcd stopped answering, raylets died, and the command failed. So that run was not verified, though its digest is that of
  the two that were. Verification *on the workers* has not succeeded at this size, and 400 nodes is about all that 128 GiB holds.

## 84M points on 28 nodes

That is 3M for each node, and 8.7 GB of input; we expected 96M to come too near the disk's size. Each node is a host. The input and the
export were in memory, and the cluster on the disk. Ingest took 20.7 s, and the export of 9.8 GB 11.7 s.

| | Undisturbed | A host killed |
|---|---|---|
| Submit to commit, s | 43.5 | 42.4 |
| CPU s in tasks | 715 | 725 |
| Replication (forecast 0.89) | 0.95 | 0.99 |
| Tasks redone, of about 1,330 | 8 | 16 |
| Peak disk over input | 6.1 | 6.2 |
| `kestrel verify`, s | 27.7 | 27.1 |
| Digest | 10de86aa | 10de86aa |

From the kill to the commit took 2.2 s. `home` is 34 s of the job, and its longest task 16 to 20 CPU s, against a node's mean of 21 for
the stage. At times etcd, which shared the disk, did not answer: nodes put off their maintenance 102 times, and spare control hosts
logged that it had no quorum. Neither job noticed, but etcd should have a disk of its own.

## Estimate: 1.2 billion points on 400 nodes

**This is arithmetic, not a measurement.** It supposes 100 hosts of 4 cores, each with a disk of 250 MB/s and a link of 1 Gbit/s.
Scaling the 84M job gives 2,400 shards, 2,200 regions and 19,000 tasks.

| Part | From | Estimate |
|---|---|---|
| A node's own work | The same 3M points as above | 45 s |
| Fetching from 400 peers | 3 to 5 ms of CPU for each pair of a region and a shard, if all the unexplained time in `home` is that. A node makes 2,200 requests for 13,000 such pairs. | 7 to 70 s |
| Network | 0.7 GB from each node, as above | 23 s |
| Disk | 6.2 times 1.25 GB on each host | 31 s |
| Coordinator | 3.5 to 5 ms a task, on one core; more as each task names more files | 65 to 95 s, or more |

These overlap in part, so we expect **1.5 to 4.5 minutes**, against an aim of 5. We expect replication of 1.0 to 1.4 (aim: 1.6), and peak disk of
6 to 7.5 times the input (aim: 12), the ranges of the runs above. The coordinator and the count of small sections are the likeliest
limits, and the first things to profile. It also supposes that the bot, then 36M points, is cut as well as in [figures.md](figures.md).

## Also on that machine

- `bench/ingest.py`, 20M points on 8 nodes: 4.00, 3.93 and 4.24 s, against 1.85, 1.87 and 2.01 s for as many bytes in plain synced
  files. That is 0.47 of the disk's speed, just short of the half that we aimed for.
- `bench/main_job.py --job-option=--scores`, 20M points on 32 nodes, one run, verified: 10.6 s and 186 CPU s, with replication 0.92. The three
  scoring stages were 1.2 s and 19 CPU s of that.
