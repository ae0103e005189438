# Control hosts of one core, among 400

**The problem.** On 400 machines of one core, [once etcd held](../bugs/ingest-overloaded-etcd.md), Ray's head collapsed. All raylets joined within 20 s, and seven minutes later only 22 nodes had a worker.
A job began on those 22, and pulled every shard over the network. With the head on four cores, all 400 had joined in 12 s.
On those machines a packet costs about as much CPU time again outside the process, and a fifth of the core is stolen.

Most of the mend is one number, `Config.period_scale`: 1 up to 33 hosts, and then in proportion, up to 6 at about 200.

## Ray's head

`bench/ray_crowd.py` starts the real head, the real launcher and 400 real raylets, with TLS, and puts busy loops on the head's core. Each row is one run on a shared machine. The changes were not timed apart.

| Busy loops | | Workers that joined | The head's CPU seconds, and packets | Actors given up | Raylets left |
|---|---|---|---|---|---|
| 5 | Before | 6 of 20, in 154 s | 20.9; 169,000 | 40 | 120 |
| 5 | **After** | **20 of 20, in 48 s** | **6.5; 103,000** | **0** | **400** |
| 2 | Before | 61 of 100, in 163 s | 44.3; 833,000 | 75 | 400 |
| 2 | After, but for the launcher's patience (two runs) | All, in 136 and 119 s | 23.7 and 20.2; 349,000 and 330,000 | 76 and 75 | 400 |

Packets are counted only on the connections that are still open, so the first row has too few.
At rest among 400 raylets, the head used 0.18 of a core and 2,500 packets a second before, and 0.035 to 0.065 with 440 to 650 packets after.
The earlier figure is of a starved head: with 50 raylets and no busy loop it used 0.044, which makes 0.35 for 400.

- **Quadratic:** each change of one raylet's resources was a message to every other. They now go in one batch every 3 s. The news of a node or of a dead worker still goes to every raylet, and we found no setting for that.
- **Linear, but for ever:** a health check every 2 s, each raylet's check of itself every 3 s, and pings every 5 and 10 s on each connection. These are six times as rare, with six times the timeouts.
- **What fed the collapse:** a health check had 3 s, and we infer from gRPC's settings that a handshake had one or two. And the launcher killed each actor after 30 s, which cost the head about 0.1 s. For 400 actors, that is more than the 30 s.
  It now starts 64 at a time, and waits up to six times as long while many are starting. A head with no workers also keeps its place for one lease longer.

**Wrong guesses.** "More than N types of tasks seen" suggested that the head's raylet was trying every waiting actor on every host. It used 0.7 s in all.
We also first took the rows with 100 workers for the head's collapse, but there the other three cores were full of starting workers. They show only what giving up costs.

**What we left.** Raylets still all join at once. We expect a busy head to send the news of many nodes together, so spreading them could cost more. A higher priority for the head would starve the supervisor that holds its lease.

## The hosts' own polls

Six real hosts, whose cluster file names 400, at rest for 24 s. In percent of a core:

| | Before | After | What it was |
|---|---|---|---|
| A member's supervisor | 5.7 | 2.1 | Every 2 s, each control host asked all five for their reports, with a TLS handshake each. The roll call read etcd four times a second. |
| A spare control host's | 7.1 | 1.5 | The same, and it asked them all again every 1.5 s. |
| A node | 0.8 | 0.5 | A connection to the next node, five times a second. |

None of that grew with the cluster, but only a large one is short of time on those hosts. So each period is multiplied by the scale. No promise rests on them: fences and the census keep two catalogs apart.
A supervisor still looks at its own member every 0.4 s, since that tells it whether the disk was set back.

## The census

The earlier mend made clients wait 15 s for a control host. But its server still dropped a handshake after 5 s, and displaced all but 256 that waited. It now waits 30 s, and has room for one more for each host.
We could not show the gain. With five supervisors and 10 busy loops on one core, 400 censuses at once passed in 21 s, before and after. With 30 loops they also all passed: in 30 s before, and in 77 s after, under more outside load.
But the old supervisors used too little CPU time to have answered them all. On one machine a client reads a silent host's disk instead, which separate machines cannot do.
Sending no session tickets, and each reply in one write, saves packets but no CPU time that we could measure: a census costs each supervisor 3.5 ms either way. Who is asked, and what counts as an answer, is unchanged.

## Joining, and the first job

- Nodes that waited for etcd's second voter asked 1,600 times a second in all. The pause now doubles, with jitter, until they ask 50 times. A watch that cannot load also pauses, for up to a quarter of a lease.
- A job that finds most live nodes without a worker stays queued until all have one, or none has joined for 5 s, or 50 s have passed. Both times grow with the scale, the first only until nine in ten have one.
- During a job, a member's host spent 0.55 of its core on etcd and its packets, before leases grew. From 200 nodes, the hosts of etcd and of the head each leave one node without tasks, as the coordinator's does, unless they have a core that no node was given. That is at most five nodes.

## What it costs

Among 200 hosts or more, a dead process is noticed after up to 1.2 s in place of 0.2. A host whose raylet was restarted had a worker again after 21 s, since the old one must first fail two checks.
Hosts take up to 12 s to hear of a restore. Up to 33 hosts, no period changes.

**Still open.** None of this has run on separate machines, and the backoff was not tried with 400 real nodes. The limit of 64 actors was chosen, and not measured.

**Later,** 400 machines of one core [started, ingested and ran a job](../measurements/four-hundred-machines.md#the-second-400) with this design.
