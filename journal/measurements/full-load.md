# The full load, and 1,000 nodes

The machines are virtual AMD EPYCs with AVX-512, of 4 or 8 cores and 4 GiB a core. Their network runs through tunnels that use those same
cores, and one can be half as fast as another, so the times are rough. The data is `cards` with a new seed for each table, k = 20, and each
host made and ingested its own slice. Settings are the defaults. The steps are in [bench/README.md](../../bench/README.md); how we got here is in
[many-nodes.md](many-nodes.md). *Verified* means `kestrel verify`: every id once, and 1,100 rows against brute force.

## 1.2 billion points on 400 nodes

32 hosts of 4 cores and 34 of 8, at `e9a769f`. All four runs were verified, and have one digest.

| What happened | Nodes | Submit to commit, s | Replication (forecast) | CPU s | Straggler ratio |
|---|---|---|---|---|---|
| Nothing | 400 | 53.4 | 1.45 (1.45) | 8,095 | 1.31 |
| **A host of 8 nodes frozen as round three began, and destroyed a second later** | 400 | **57.1** | **1.47** (1.45) | 7,735 | 1.38 |
| One task of round three hung for good; one host gone beforehand, another back with an empty disk | 396 | 63.5 | 1.41 (1.43) | 7,342 | 1.38 |
| Another such task; a second host gone beforehand | 388 | 70.5 | 1.40 (1.42) | 7,652 | 1.37 |

The last two were meant to repeat the second. The provider took two machines back, our script waited for them, and its failpoint stayed armed with
nobody to freeze the host. So **the headline is one run**. They do show that a hung task of a pinned stage waits 20 s to be raced, which is too long.

| Ingest, all hosts at once | The job | Read-out, all hosts at once | `kestrel verify` | Peak disk |
|---|---|---|---|---|
| 25.7 s for 125 GB | 57.1 s | 16.7 s for 147 GB, checked but not written | 22 s | 7.9 times the input |

Peak disk is the sum of each host's own peak, so an upper bound. No worker passed 1.4 GB. In the stormy run round 0 took 3.5 s, routing 3.9 and `home` 27.
The host was missed after 0.8 s, its 42 shards were routed again in 1.6 s, and its 40 regions were rebuilt in 5.2 s, while most of `reach` went on.
The aims were 5 minutes, 1.6 and 12 times. Our estimate beforehand, in [scale.md](scale.md), was 1.5 to 4.5 minutes.

## 200M points on 1,000 nodes

Ten nodes to a host of 4 cores and 21 to one of 8, with 1.5 GiB each, at `3bd8171`. All had workers within half a minute. Every run was verified, with one digest.

| What happened | Nodes | Submit to commit, s | Replication (forecast 1.17) |
|---|---|---|---|
| No fault of ours; one host fell silent for a moment in round four | 1,003 | 37.0 | 1.29 |
| A host of 21 nodes frozen as round three began, and destroyed a second later | 1,003 | 25.9 | 1.28 |
| No fault of ours; 243 nodes fell silent for a moment in round four, with a profiler on the coordinator | 982 | 38.5 | 1.44 |

Both silences came as the results were being synced. We suspect that these machines' disks and networks share a thread, but did not prove it.
Since `fa8195d` the coordinator gives a silence of many hosts 4 s more; that has not been run at this size.

| In the first run | CPU s, of 37 s | Peak MiB |
|---|---|---|
| The coordinator's worker | 22.8 | 889 |
| Each etcd member | 13.9 to 20.7 | 253 to 388 |
| Ray's head | 3.6 | 510 |

None is saturated. But a node has only 1.7 s of work in this job, and handing 1,000 tasks to Ray takes about a second at each stage, so by the gaps in the timeline the coordinator
is about a fifth of the time. Its profile is flat: Ray's calls about 45%, pings 20%, our schedule and its JSON 12%. At the full load stages overlap and the gaps are under 0.3 s, so we left it.

## Scaling: 12M points on each machine

Four nodes to a machine, at `3bd8171`, the two sizes alternately. Half the machines of each had 8 cores, with Kestrel pinned to 4. Each size has one digest, and its last run was verified.

| Machines | Points | Seconds | CPU µs a point | Of that, rounds 3 and 4 | Straggler ratio | Replication |
|---|---|---|---|---|---|---|
| 8 | 96M | 27.8, 26.7, 25.7 | 4.3 to 4.8 | 0.26 | 1.07 to 1.10 | 1.00 |
| 64 | 768M | 53.5, 51.9, 46.4 | 6.1 to 6.3 | 1.34 | 1.31 to 1.52 | 1.37 |

**Each machine keeps 51% of its speed; the aim was 75%.** It was 42% with 2.5M points on each ([separate-machines.md](separate-machines.md)).

![Seconds against nodes, with 3M points on each](scaling.svg)

- The larger problem is harder for each point. A region stays the same size while merchants grow eightfold, so a quarter of the points lie at a wall
  and must ask across it. CPU time alone would cap the figure at 71%.
- Those later rounds wait for all of `home` and are pinned, so they take 13 s against 4, with half the cores idle.
- Round 0 is serial, and takes 3 to 5 s against 1.

We tried finer regions, a cheaper exchange, fences ([full-load-plan.md](full-load-plan.md), [direct-exchange.md](../designs/direct-exchange.md)) and spreading the pinned work ([many-nodes.md](many-nodes.md)).
**Not built:** a first exchange inside each large cluster, as soon as its own regions are searched, which would hide most of the later rounds behind `home`. We estimate a tenth of the job.

`encoder` at 200M on 67 nodes is in [full-load-plan.md](full-load-plan.md).
