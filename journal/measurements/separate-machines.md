# On separate machines

These are the first runs, and the problems that they found. [full-load.md](full-load.md) has the current figures.

Virtual AMD EPYC machines of 2 cores and 8 GiB, with a client on one more. Their network runs through tunnels that use those same
cores, and machines differ in speed, so these times are rough. The data is `cards`, with seeds not used before; each host made
and ingested its own slice. The steps are in [bench/README.md](../../bench/README.md). Builds are from `5026f69` to `6338388`.

## Eight hosts, 16 nodes, 20M points

Every job gave the same digest. The first passed the independent verifier.

| What happened | Submit to commit, s | Replication |
|---|---|---|
| Nothing | 16.5 (the first job), 12.5, 12.6; at `9eb1929`, 12.8, 12.3, 11.7 | 0.89 |
| Power lost on all eight hosts just after the acknowledgements, unsynced writes dropped | all 20M points there; then 11.9 | 0.91 |
| The same just after the commit | read back whole, and verified | |
| A host frozen as round three began | 13.7, of which 2.6 from then on; 5% of the CPU time redone | 1.03 |
| The coordinator's host, which held an etcd member too, cut off for 20 s | 20.1 | 1.01 |
| One host's disk held to 5 MiB/s and 50 operations a second, for parts of two jobs | 23.3, 14.3 | 1.03, 0.97 |
| A machine destroyed, disk and all, while a failpoint held the job in round three (`6338388`) | 14.0, the hold included; verified | 0.90 |

The operating systems counted 4,287 MB sent between hosts. The report counted 4,403 MB between nodes, a few of which share a host.

**The longest region started last.** In the first job, `home` lasted 12.4 s because of two tasks. Each had lost its core to the
smaller task beside it, whose input came sooner. The scheduler now gives no second task to such a node (`9eb1929`), and the planner cuts large
clusters smaller (`2d20ad1`). The gain from the first is within these runs' noise. A stricter form, which also dealt second tasks to the
lightest nodes, gave 12.8, 12.8 and 10.6 s but made the simulation less even, and was not kept.

## Scaling: 2.5M points on each host

| Hosts | Points | Seconds | Straggler ratio | Tasks redone | Replication |
|---|---|---|---|---|---|
| 2 | 5M | 10.8, 9.6, 8.5 | 1.01 to 1.03 | 0 | 0.89 |
| 4 | 10M | 13.4, 11.3, 12.3 | 1.05 to 1.07 | 0 to 2 | 0.89 |
| 8 | 20M | 12.8, 12.3, 11.7 | 1.14 to 1.21 | | |
| 64 | 160M | 29.9, 26.5, 29.0 | 1.45, 1.59, 1.89 | 3, 140, 153 | 1.08, 1.27, 1.27 |

The last job of the rows for 2, 4 and 64 hosts passed `kestrel verify`, and each row has one digest. **From 8 to 64 hosts each keeps 42% of its speed;
the aim was 75%.** Two factors make that up. CPU time for each point rose from 4.0 to 6.6 µs, presumably because the merchants are eight times as
dense and the large ones must be cut. And the busiest node worked 1.5 to 1.9 times the mean. We did not find why two of the runs redid so many
tasks; needless "slow" verdicts are the suspect, as they are in [scale.md](scale.md). No other design was tried.

## The largest load: 384M points on 128 nodes

That is the full load's 3M points for each node, on a third of its nodes. One host froze as round three began. One run.

| Ingest | Submit to commit | Replication (forecast) | Straggler ratio | CPU redone | Peak disk |
|---|---|---|---|---|---|
| 14 s | 55.1 s | 1.05 (0.96) | 1.42 | 1.5% | about 8 times the input, from three hosts |

Round 0 took 3.5 s, routing 3.7, `home` 27.6 (its longest task 25.4), and the recovery and last rounds 18. The job committed, which checks the count of
rows, but **we lost the output of its `kestrel verify`**, so this run is not known to be verified. Reading it out was not timed.

## 1,000 nodes

Sixteen or seventeen nodes to a host of two cores, so each has an eighth of a core and under 500 MB. 200M points.

1. **1,024 nodes, default settings: it never came up.** The hosts of etcd also ran 16 nodes each, and 64 clients polled `status`. etcd stopped answering.
2. **1,008 nodes, one on each of the first five hosts,** a staggered start, `lease_seconds = 30` and `maintenance_seconds = 20`. All had workers within a minute,
   and ingest succeeded. **The job did not commit.** Round 0 and routing took under 42 s, but after four and a half minutes only about 540 of
   some 1,000 regions had been searched, the coordinator had changed, and retries had taken replication to 1.80. We stopped it.

During `home` in the second, etcd's members used 0.26 to 0.34 of a core and 260 MB each, Ray's head 0.09 and 520 MB, and the coordinator's worker 0.6 and 1.1 GB.
None of them was the limit. **The limit is a connection for each pair of nodes:** one host had 30,000 open, and its nodes held 6.3 of its 8 GB. The next design
to try is one connection for each pair of hosts, with any store on a host serving its neighbours' files: see [many-nodes.md](many-nodes.md).
