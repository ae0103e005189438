# The first 150 s under a coordinator of one core

**The problem.** In [the second job on 400 machines](../measurements/four-hundred-machines.md#the-second-400), nothing was searched for 85 s, and cores were then only 0.55 busy for a minute.
The replay of that report, whose coordinator costs nothing, starts `index` at 22 s in place of 73, and `balance` at 77 s in place of 143. That is the floor.

**How we knew the cause.** All attempts of one step have one start, so the report shows the steps. In `sample` they came at 0, 5, 8, 11 and 16 s. In `route` a node worked for 0.4 s and then waited for 1 to 4.
`probe`, `scan` and `route` each took 4 to 6 ms for each of 2,617 tasks.

We profiled a real coordinator, pinned to one core, with 60 nodes and 2,400 small shards. Of its 44 CPU seconds, about two thirds were in Ray and Python, which is roughly 1 ms a call. Polls of the workers' meters took more of that than tasks did.
The schedule took 15%, and pings 11%. On the 400 machines every packet also costs CPU time outside the process. So the number of calls is what counts.

## What changed

| Change | What it saves at the full load |
|---|---|
| **Chains.** A node's `sample`, `probe`, `scan` or `route` tasks go in one call, and their receipts come back together (`chains.rs`). | By count, up to six calls in seven of those stages. |
| 100 polls a second in place of 200 | About a quarter of the coordinator's core, by estimate. Among 400 nodes a hung worker is found after 11 s in place of 7. |
| The early search for repeated ids uses the job's own list of shards, and looks up only the actors that it calls. | About 400 calls to Ray's head and 400 reads of etcd, on the coordinator during `sample`. We take that to be why `sample` was slowest, on warm workers too. |
| That search takes at most four buckets. | Every store read its ids once for each of 48 buckets. It now does so four times. |
| **The next part of `search` is queued,** though two tasks would not fit in memory. | A median gap of 0.7 to 1.7 s after each of 16 parts. With an idle coordinator the gap is 0.1 s, so the rows above take some of that gain. |
| Workers connect to each other's stores while `plan` runs (`introductions.py`). | 800 TLS handshakes on each core at the start of `index`, which waited 9 s for its inputs. |

The changes were not timed apart, since only hundreds of machines show these costs. On one machine, 66 nodes ran 1,000 shards in chains of four, three times with one digest.

**On 400 machines, the first four rows brought the start of `index` from 73 s to 29, and `balance` from 143 s to 82,** with the same digest. That is one run, at commit 896a8ee, which also pings less.
From 50 to 100 s its cores were 0.74 busy, and the mean gap after a part of `search` was 0.2 s. So the queue can save about 2 s more. The last two rows were not in that run.

**The price of four buckets.** Beyond about 130 million points on nodes of 4 GiB, the early search sees a sample: a ninth of the ids at the full load. A replay of 40 rows is still found 99 times in 100.
A single repeat is mostly left to the job's own check, which fails the job after some minutes, and always before the commit.

## Options for the shards' tasks

| Option | Why, or why not |
|---|---|
| One task for all of a node's shards | A task's inputs would depend on where shards lie, so it would no longer be a pure function of the job. |
| More slots | It hides the latency, but the calls are as many. |
| **Several attempts in one call** | Lineage, receipts and recovery are unchanged. |

A chain takes only shards that its node holds. It has at most eight tasks, and one for every 16 nodes, so a cluster of under 48 has none.
It is late only after the time of all its tasks, which are then begun again on different nodes. A task that has failed runs alone. A slow machine keeps its share, where single tasks would have left it one or two fewer.

## Why `search` had no second slot

The plan has one figure for a task's memory, 1.8 GB, and a worker had 2.6. But on a lone core a part of `search` that waits for its turn holds only the index, which it shares.
Simply letting it fit starved `price`, which needs the node to itself. So nothing is queued while an earlier task or a redo waits for that node.
On three real nodes of 600 MiB, with tasks forecast at 366 MiB, 19 of 24 parts were queued, and no worker passed 414 MiB.
The simulation's check on memory had to allow this pair, so the queue was [taken out again](../bugs/two-searches-in-the-memory-of-one.md). `match` never had one: its parts are long and worth stealing, and they fetch before their turn.

## Wrong guesses

- **That cores waited for `balance`.** Only 25 nodes were ever idle enough to take a `check-ids` before it ran. The rest had searches left, so the pace is recorded as before.
- **That the schedule's step was the limit.** It takes 13 ms in the replay's mean, and 0.3 s at most.
- **That the job's own checks of ids cost much.** They run on idle nodes, with about 20 calls a second for two minutes.

## The 46 failed `index` tasks on 100 machines

In `300m-100-machines-rack-lost`, the five `route` tasks of one node were run again from 35.7 s, under 2 s after `index` began, and its own `index` was cancelled. So we infer [a false verdict of death](first-minute.md#a-false-verdict-of-death), where the limit is 1 s.
The report has no such fault, but it keeps none from before the loss of that coordinator. The readers kept what they had fetched, and most had the rest within 3 s of their second start. We left that as it is.

## What is left

- `sample` still takes 6 s, most of it for a few slow nodes. `plan` computes for 5 to 6 s on one core, while all others wait.
- Each barrier still costs a call to every node and its reply.
- The 4 s after the last task go on confirming the result with 400 holders. The client's other 5 s include the snapshot of 400 batches, a call to release each worker, a second look at every holder, and the report. We read that code, but did not time its parts.
