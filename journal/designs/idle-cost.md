# What a cluster costs while it does nothing

**The problem.** CI took 21 minutes at `99d274fb`, and then 34 to 56, at loads of 500 to 1,000. Five runs in six failed, each on other tests.
We suspected that the commits in between had made clusters dearer. At the same time etcd collapsed among 400 machines, where each member used half a core at rest.

## They had not, by much

A cluster of three hosts with the tests' quick maintenance (every 0.1 s), at rest. These are percent of one core, from `/proc`, over 8 s. One run each, on a virtual machine that others used too.
The same cluster gave 67 to 96 as that use changed, so the first two rows were taken one after the other.

| | etcd | Nodes | Supervisors | Workers | Ray's servers | All | CPU seconds to start |
|---|---:|---:|---:|---:|---:|---:|---:|
| `99d274fb` | 28 | 11 | 12 | 7 | 3 | 60 | 13 |
| `68381c1c` | 28 | 17 | 13 | 7 | 3 | 67 | 13 |
| With fewer requests to etcd | 18 | 14 | 13 | 8 | 3 | 55 | 12 |
| And kept connections, and two threads that sleep | 16 | 12 | 7 | 7 | 3 | **46** | |

So a cluster at rest had grown 13% dearer, most likely by repair's pings, and there were 8% more tests of clusters. That does not make 21 minutes 56.
The level does. CI runs 16 clusters on 24 cores, and at rest they took 11 to 15 of those. The tests get the remainder, so a machine that is a third slower takes several times as long.
That last step is an inference: we could not measure the machine that took 56 minutes.

In a sample of 31 tests, which used 1,580 CPU seconds, workers and raylets had 24%, supervisors 19%, etcd 19%, nodes 18%, pytest 5%, the launcher 4%, and the tests' commands 7%.

## Why it ends in collapse

Linux shares a core between sessions, and then between threads. A process that imports Ray is one thread among the cluster's dozens that poll.
With three clusters on one core, the launcher got 3% of it, and the pollers 25%. After 45 s the head gives way for want of workers, and all begins again.

| Four clusters of two hosts on two cores | Came up within 240 s |
|---|---|
| Before | 0 of 4 |
| After | 4 of 4, and each also ran three jobs in 140 s |

## What changed

A request costs etcd about 3 ms here, most of it in waking threads.

| Change | By itself |
|---|---|
| Nodes mirror the key of the last removal. They read it once or twice in every pass. | 17 requests a second become none. With default settings it was one from every node each 2 s, and a probe before it: **most of etcd's load among 400 machines.** |
| The first node mirrors the dropped batches, and looks for unused parts every 10 s. | 19 become 0.1. |
| A supervisor reads a settled list of members every 2 s, and not every 0.4. It still notes its log's index every 0.4 s, since trust in its disk rests on that. | 15 become 3. |
| Supervisors keep their connections to each other. Only the full token may. | Their reports took 7% of a core, and take 1.2%. |
| The threads for failing disks and for orphans sleep while there are none. | 1.3% becomes 0.1%. |
| `up` pauses between its looks by 4% of the time so far. | On a crowded core it took 5% itself, and more in etcd. Not timed alone. |
| A report with the log's position reads only the written part of the file. It read all 64 MB, several times a second while there was no quorum. | Not timed. |

The read of the last removal had a second effect: it failed once the host had heard of a restore, and so ended the node's stay in the old catalog. The node now looks at the marker on its disk, and asks etcd only when that changes.

## What we left

- **`GOMAXPROCS` of 2** changed nothing. 1 saves a quarter of etcd's time, and [was refused before](etcd-load.md). `GOGC=400` was within the noise, and costs memory.
- **Raft's heartbeats** are 8 to 11%, and the probes for dead nodes about 3%. Those periods decide how soon a failure is seen.
- **Ray's worker** wakes a hundred times a second, which is 1% each. We found no setting for it.
- **The tests' own polling** of `status` is 2% of the sample.
- **Sharing clusters between more tests** would save 13 CPU seconds each, and is the largest gain that is left.
