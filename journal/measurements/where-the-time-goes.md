# Where the time goes

`bench/where.py` makes these tables, from a job's report and from the kernel's counts that `bench/meter.py` took on every machine. Each is one run.

## With the sweep in `match`

**The question.** The sweep gained 1.8 times on dense borders and nothing on sparse ones, and only the full load has 272 borders for each region. What does it gain there?
And what do the machines do while they are not in a task? No run had had the kernel's own counts beside its report.

**The answer: 638 s at a replication of 1.64, where the limit is about 55 s, and the even time of today's code 262 s.** That is `1200m-400-machines-sweep`, at commit 68381c1c: 1.2 billion points of `ledger`, seed 110, with scores, and one machine frozen as round three began.
The 400 virtual machines were Zen 5, held to AVX2's kernels. Their speeds differ up to twofold, and their network runs through tunnels that use the core. Each had one core, **but for the three of etcd, which had four**: see [below](#etcd-collapsed-first). Their workers used one.
All 400 ingests passed at the first try, half within 26 s, 99% within 41 s and the last at 45 s. `verify` passed the result in 162 s.

### The limit

| | Seconds on each machine | How it was counted |
|---|---|---|
| Searching | 43 | 3M points at home and 7.6M sketches. A home point tests 15,700 pairs and a sketch 8,100, which at the [floors](../designs/sweep.md#the-floor) is about 5 and 2.5 µs, or 34 s. Sketching, indexing and routing are taken at 3 µs a point. |
| The closing stages | 7 | [Their floors](../designs/owner-stages.md). |
| Network | 1, beside the rest | A machine sent 1.3 GB, at 10 Gbit/s. These tunnels took 64 s of its core for that, and for the pings. |
| Disk | 4, beside the rest | The median disk was busy for 4.1 s. |
| Noticing the loss | 4 | The limit on silence. The lost work itself is a 400th. |

All but the last two are *estimates*, and assume this method and an even share for every machine.

### The phases

A phase's window runs from the moment when 90% of the machines had finished the one before, to the same moment of its own. The shares are of all machines in that window.
*Network* is all CPU time outside Kestrel's processes, which is the tunnels and the kernel's part in them. *Stolen* is what the hypervisor took. Waiting for the disk was under 0.5% in every window.

| Phase | Half done, s | 90% | Last | Worker | Stores and control | Network | Stolen | Idle | They wait for | The last are last for |
|---|---|---|---|---|---|---|---|---|---|---|
| Round 0 | 19 | 21 | 35 | 14% | 4% | 10% | 3% | 71% | Four machines that had most of the samples, and then three tasks in a row | `plan`: 9 s on one core |
| `route` | 42 | 44 | 47 | 51% | 3% | 12% | 5% | 31% | The coordinator's calls | Slower machines (1.3 times) |
| `index`, `profile` | 71 | 80 | 99 | 57% | 5% | 21% | 11% | 7% | Their points: 10 s | More work (1.8 times the CPU time) |
| `search` | 170 | 241 | 269 | 75% | 3% | 8% | 4% | 11% | Others' sketches | More work (1.5 times) |
| `sketch` | 180 | 233 | 287 | Within the rows beside it | | | | | | Their own `search`: they began 86 s later |
| `match` | 373 | 383 | 390 | 59% | 3% | 8% | 4% | 27% | The last sketch, until 287 s | Nothing: scouts even it out |
| `refine` | 396 | 397 | 483 | 12% | 4% | 13% | 3% | 70% | The lost machine, until it was missed | The fault |
| `measure` | 497 | 505 | 521 | 11% | 3% | 7% | 2% | 79% | The lost region's `refine`, for 86 s | More work (2.1 times) |
| `shrink` | 526 | 529 | 532 | 17% | 3% | 10% | 2% | 70% | The last of the pass before | More work (1.7 times) |
| `complete` | 534 | 535 | 537 | 19% | 4% | 11% | 3% | 65% | The same | More work (2.5 times) |
| `answer` | 546 | 550 | 559 | 36% | 4% | 13% | 5% | 42% | The same, and inputs: 2.6 s | More work (2.1 times) |
| `merge` | 563 | 565 | 568 | 18% | 3% | 11% | 3% | 67% | The same | More work (2.0 times) |
| `finish` | 587 | 596 | 608 | 32% | 9% | 20% | 9% | 31% | Sending and taking second copies | More work (1.5 times) |
| Scores | 636 | 636 | 637 | 17% | 4% | 9% | 3% | 70% | Five barriers | Waiting for others |
| **All** | | | **638** | **43%** | **3%** | **10%** | **4%** | **40%** | | |

"The last" are the last twentieth of the machines, against the median one. A machine's speed is its CPU time for a shard in `route`. By that measure the last were at most 1.13 times as slow in every later phase, though a machine's speed may change during a job.

### What follows from it

| Seconds | Cause | Remedy |
|---|---|---|
| 217 | Computing `index`, `search`, `sketch` and `match` | Give each less to do: the home search by the sweep, and sparse borders. |
| 154 | Thirteen barriers, for 37 s of work | Fewer and cheaper passes. |
| 86 | The rebuild: 7 s to route again, 22 to index, 39 to search, 17 to sketch | A team for the region. Only its index, radii and `sketch` hold up the others. |
| 47 | Round 0 and `route` | A cheaper plan. |
| 40 | Idle before the last sketch. Seven parts of 16 had small senders from all over, and so waited for everyone. | Deal all senders to parts in the order in which they are expected. |

`match` took 116 CPU seconds a machine, where the last run of the walk took 260. The machines and the seed differ, so that is not the sweep's gain. `search`, whose code is the same, took 76 and 75.

### etcd collapsed first

The first try had etcd on hosts of one core, like the four runs before it. All 400 got workers. But the first member's core was about nine tenths busy at rest, and 400 ingests at once took it over the edge.
Renewals timed out, leases were lost, Ray's head moved, and no batch was acknowledged in four minutes. About nine tenths of the slow requests in its log were the clients' own checks of their member.

On the larger hosts, etcd's meters showed the load at rest, for each second and all three members together:

| Requests | From |
|---|---|
| 190 transactions | Every node read the key of the last removal every 2 s. So did those of `99d274fb`. |
| 170 calls for a member's status | A client probes a member that it has not heard for 1.1 s, so before nearly each of those. |
| 60 checks, 50 renewals | The leases. |

That took half a core on each member, before the tunnels' share. Nodes now mirror that key, and ask nothing while idle. During the ingests each member also sent 3,000 events a second, since every node follows every manifest. That grows with the square of the cluster, and is not mended.

We also lost ten minutes to our own script, which called `etcd found` before the first host answered, and then started the other 395.

## After the first remedies

**The question.** Does etcd now hold on hosts of one core, through 400 ingests at once? And what do the senders' order, the shorter start and the cheaper closing stages gain, on the same seed?
Each acts on waits that only separate machines have, and the replay cannot show the first.
