# Repair starts from pings between partners

**The problem.** Repair began when a holder had been no member for 10 s. A machine that vanishes refuses no connection, so it stayed a member until its lease
ended: 10 s in a small cluster, and 60 s from 200 hosts on. Two silent losses 17 s apart destroyed acknowledged shards, and a job on 16 nodes that lost one every 17 s lost five of its 32.

Reading the code showed three more delays behind the lease, which 16 nodes do not show:

- Sending was a step of the pass of maintenance, whose period grows to 80 s at 4,000 nodes, and it came after that pass's scrub.
- The grace began only in the first pass that saw the absence, so the copy needed a second pass.
- An orphan waited 300 s for any node that was away, and only the first member repaired orphans, even if that was the silent one.

## The design

**One trigger** (`repair/watch.py`). Each node pings the holders of its own files and its copyset, once a second, and two nodes of each host at a time. A node that has missed
its pings for `repair_after_seconds`, now 3, is *lost* to the watcher. One that is no member misses them without being asked, so the lease is no second trigger, and `Absences` is gone.
The verdict is the watcher's own. It is written nowhere, so etcd hears of nothing but the copies.

**Sending has its own thread** (`repair/sender.py`), which works from the node's mirrors and asks nothing of etcd while all is well. So it keeps its pace at any size.

**Bytes first, the list later.** In a large cluster an election takes 3 to 6 s, and a client waits 2.6 s before it leaves a silent member. So while a member is silent, copies are made from the mirrored list
and recorded by another thread. [The argument for safety](garbage-collection.md) asks only that the list be read before the copy, and swapped against that revision. A copy that is never recorded
is taken back or removed by its holder, as after a repair that died half way.

| What could go wrong | What prevents it |
|---|---|
| A busy machine answers late | The stores answer pings on threads of their own, above the tasks' priority. Three must be missed in a row, and time in which the watcher stood still does not count. |
| The silent host's member of etcd fed the node's mirrors | An idle client of a large cluster looks at its member every 20 s, so a new batch could stay unknown. A node now reads one key when a control host misses a ping, which moves its client and the mirrors with it. Only that host's partners do, so etcd gets no storm. The gain is unmeasured: a trace showed that the saving of labels already read a key every two seconds, and moved the client by accident. |
| A host pauses again and again | Its stand-ins are kept for 30 s after it answers, so the next pause finds them there. |
| The watcher is cut off | A round that nobody answers starts the count again. And it could reach no taker. |
| Only one link is cut, so the taker removes each copy | The wait before the same copy is made again doubles, up to ten minutes. If the other holder then really goes, its lease ends the wait. |
| A rack has gone, and the best takers with it | While a member is silent, 16 more are pinged, and only watched nodes are takers. |
| The leader of orphans' repair and of rescues is silent | Five *stewards*, from as many racks as there are, watch each other. The first that is not lost leads, and watches the holders of orphans. |

## Measured

All nodes shared four cores of a busy machine, with a lease of 60 s and 200,000 points. So the files are small, and the times show when copying begins, not how long a full disk takes.
Each host was frozen whole, and the seconds count from then.

| The silent host | Cluster | First copy | Last copy | All listed |
|---|---|---|---|---|
| An ordinary one | 8 hosts | 3.7 | 4.0 | 4.0 |
| The coordinator's | 8 hosts | 3.2 | 3.4 | 3.4 |
| etcd's leader, and the first steward | 8 hosts | 3.7 | 3.9 | 4.4 |
| A rack of two, with three copies | 6 hosts of 2 nodes | 3.6 | 4.0 | 4.6 |
| etcd's leader, four runs | 8 hosts with the leases, elections and periods of 4,000 | 3.1 to 3.3 | 3.3 to 3.9 | 3.6 to 6.0 |

The last row is what copying before listing gains: up to 2.6 s. No cluster of more than 16 nodes was run.

| Two silent losses among 16 hosts, this far apart | 17 s | 5 s | 4 s | 3 s |
|---|---|---|---|---|
| Repaired after, before | 60 s | | | |
| Repaired after, now | 3.2 s | 3.6 s | 3.8 s | During the second loss |
| Shards lost, now | 0 | 0 | 0 | 0 |

These are single runs, and the last was luck: the next ping may be a second away, and three then take 3.3 s. Five seconds is the gap to rely on.

A host that woke had its spares removed after 32 to 33 s, and every list was as before.
A job of 2 million points on 12 nodes, which shared the four cores with three clusters of tests and took 242 s, raised no alarm and made no copy.

## Options that were weighed, and not built

| Option | Why not |
|---|---|
| Shorter leases | 8,000 leases of 5 s are 6,400 renewals a second, and a lost lease ends a worker. |
| The watcher revokes the silent node's lease | A false alarm would restart a worker and void commits, and a host with bad links could evict healthy ones. |
| The coordinator's pings decide | One process would ping 4,000 nodes, which takes it 2.7 s a round. It is also one of the hosts that may vanish. |
| More patience with a node after each false alarm | It widens the window for just the hosts that look least well. Keeping the spare copy stops the same storm, and adds safety. |

## What failed

The first version always copied without etcd, and took a store that answered "not serving" for silent. During a restore, the nodes that met it last then gave a third copy
to the files of those that met it first. For an orphan, that copy stays until adoption. Now any answer is a sign of life, and etcd is asked unless a member is really silent.

## What it costs

A restart that takes more than 3 s now copies the host's files, where it had 10 s. The spares go when it is back, but an orphan's stay until it is adopted.
