# Ray and etcd: why, and what they cost

**The problem.** A job needs two things that are not Kestrel's idea: a way to call a thousand processes and learn
when one dies, and one place that decides what is acknowledged and committed. Both are easy to write and
hard to get right, so we take Ray and etcd. Neither was compared with a rival; what we measured is how
to run them. A job of 50 million points lasts seconds, so the question each time was how many fixed seconds,
threads and megabytes they add.

- **etcd** gives transactions that compare a revision, which is all that a fenced commit needs, and leases. It
  holds a few keys for each node, batch and job, and no points.
- **Ray** gives named actors, calls that are pipelined and fail when the callee dies, and a way into clusters
  that users already have. It holds nothing that matters: a new head is a new, empty Ray. We do not use its
  scheduler or its object store, as tasks must run where the files are and their outputs must outlive Ray.

## What they cost

`python bench/supervision.py DIR --nodes 32`, on one loaded machine of 32 cores, at a load average of
about 100. Times are three runs each, and err on the slow side.

| Each | How many | Threads | Private MiB | Idle, % of a core |
|---|---|---|---|---|
| store (the node's process) | 1 for each node | 14 | 33 | 0.6 |
| worker (a Ray actor) | 1 for each node | 32 | 61 | 0.8 |
| supervisor | 1 for each host | 5 | 24 | 0.8 |
| raylet | 1 for each host | 22 | 6 | 0.3 |
| Ray's head, and the actor launcher | 1 | 28 + 24 | 40 + 66 | 2.5 |
| etcd | 3 | 11 | 37 | 6.5 |

| | Seconds |
|---|---|
| `up`, `down` | 9.2 (3.2 at a load of 40), 0.7 |
| a killed node leaves the members | 0.16 to 0.21 |
| a paused node does | 2.7 to 3.2 |
| a killed worker is replaced | 1.0 to 1.3 |
| a killed raylet's workers are back | 1.8 to 1.9 |
| a killed head: every worker is back | 3.1 to 5.1 (2.2 to 2.4 at a load of 40) |
| a write, when the client's etcd follower is paused | 0.8 |
| a write, when the leader is paused or killed | 1.1 to 1.8 |

With etcd's data in memory, a write takes 1.7 ms, a read through the Raft log 1.3 ms, and a plain read 1.1 ms, so
every read that backs a promise can afford the log. With 256 nodes on 64 hosts of the same machine, `up` took 34 s;
idle, each etcd member used 18% of a core and 92 MB, and the head 3.6% and 86 MB. For 400 nodes at work, see [scale.md](../measurements/scale.md).

## Ray without `ray start`

A stock Ray with one actor took 4.3 s to start. What it puts on every host (a raylet, two agents, a log monitor)
came to 128 threads and 144 MiB; our raylet alone is 22 threads and 6 MiB. With a host for each node, the
difference decides whether hundreds fit in 32,768 pids. So `ray_launch.py` starts the two binaries itself. The
price is a dependence on flags that are not public, and so a pinned version. Three things found on the way:

- A raylet tries its own object store before that listens, then sleeps for a second: a third of `up`, until the
  retry was shortened.
- Importing Ray without compiled bytecode takes 0.9 s in every worker. `make build` compiles it.
- Ray listens on every address unless its own is exactly 127.0.0.1.

## Who lives where

Killing a node's process group must cost only that node's work. So etcd, the raylet and the head belong to a
*supervisor* for each host, in groups of their own, and the worker moves itself into its node's group. Linux allows
that only within one session, which is why `up` asks the supervisor to restart a node. Under the user's own Ray the
worker cannot join the group; it watches the node's pid instead, and dies with it, but is not paused with it.

The coordinator is a thread of a worker. A process of its own would have to import and join Ray after each
takeover, or idle on every candidate.

A lease of 3 s gave false deaths under load, so it is 10 s ([recovery.md](recovery.md)). But a *refused* connection proves a death however busy
the machines are, so each node knocks on the next every 0.2 s and revokes the lease of one that refuses.

## A collapse at 256 nodes

The first run of 256 nodes on 32 cores took 67 s to start and lost every lease twice. Each etcd member burnt 40 CPU
seconds, and they logged 13,883 broken connections. Three causes fed each other:

1. A client dropped its connection whenever a probe took 2 s, so a slow etcd was given handshakes to do.
2. Each change of member made every watch load its whole range again.
3. Linux shares the processor between sessions first. With a session for each host, etcd had a part of a 64th.

Now a silent connection is kept for 8 s, a process's requests share one probe, watches resume from their revision,
and etcd and the head have sessions of their own (e5c40ef). The same start took 34 s and 8 CPU seconds for each
member, and no lease was lost, even at a load of 1,100. The changes were not measured one by one.

## A wrong guess: talk only to the leader

We thought that followers opened a TLS connection for each renewal that they passed on. They do not. With every client
on the leader (8aa604f), the three members idled at 1.8, 1.6 and 10.9% of a core; spread out, at 6.2, 4.8 and 8.1%. The sum
falls, but the busiest member is what limits a large cluster, so clients stay spread.

## The reader does not talk to etcd

The plan was an etcd role that could only read. On Debian's 3.4.23 such a user was refused a plain write, but wrote the same
key inside a nested transaction, and could compact. So etcd accepts only certificates that the full credential
signs, and the read-only token reads the catalog through a host (`gateway.py`).

## Not built

Calls between actors do not pass through the head, so a running job could finish on a headless Ray, and the new head
could wait. That would save the few seconds above, and the tasks in flight, when the one lost machine is the head's.
Instead, those tasks [keep what they have fetched](../bugs/lost-head-repeated-the-shuffle.md).
