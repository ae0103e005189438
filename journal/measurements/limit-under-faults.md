# What does it cost to keep the limit through faults, and what still passes it?

"Before" is the schedule in which time came first after a second loss, and in any job of over about 300 regions.

## The full load, replayed

Two recorded jobs on 400 machines, each replayed once for each row with `examples/replay.rs`. The first has room under its limit, and the second, an older one, has next to none.
Where several machines go at once, they are a named rack. Each cell has the seconds and the replication.

| Lost | `fresh-seed`, before | after | `four-lost`, before | after |
|---|---|---|---|---|
| None | 366, 1.719 | 366, 1.719 | 745, 1.945 | 757, 1.941 |
| One in `search` | 378, 1.721 | 378, 1.721 | 760, 1.951 | 760, 1.950 |
| One in `match` | 370, 1.724 | 370, 1.724 | 745, 1.948 | 745, 1.948 |
| One in `refine` | 419, 1.726 | 419, 1.726 | 809, 1.953 | 1087, 1.944 |
| One in `complete` | 446, 1.727 | 446, 1.727 | 857, 1.954 | 898, 1.947 |
| One in `finish` | 454, 1.727 | 454, 1.727 | 847, 1.954 | 1130, 1.946 |
| Eight at random, seed 1 | 489, 1.746 | 489, 1.739 | 985, 1.978 | 998, 1.978 |
| Eight at random, seed 2 | 457, 1.700 | 462, 1.700 | 925, 1.976 | 926, 1.963 |
| Eight at random, seed 3 | 492, 1.646 | 498, 1.643 | 952, 1.963 | 964, 1.969 |
| Eight in turn, from `search` to `finish` | 629, 1.784 | 637, 1.776 | 1324, 2.003 | 1965, 1.989 |
| Eight in turn, 10 s apart from `merge` on | 522, 1.810 | 524, 1.786 | 1018, 2.031 | 1299, 1.988 |
| 8 at once in `search` | 380, 1.725 | 383, 1.726 | 780, 1.948 | 782, 1.956 |
| 8 at once in `refine` | 428, 1.813 | 434, 1.772 | 879, 2.022 | 1206, 1.990 |
| 8 at once in `complete` | 454, 1.820 | 459, 1.775 | 930, 2.020 | 1116, 1.994 |
| 8 at once in `merge` | 467, 1.821 | 471, 1.776 | 957, 2.021 | 1231, 1.988 |
| 20 at once in `search` | 408, 1.748 | 420, 1.750 | 799, 1.983 | 805, 1.991 |
| 20 at once in `refine` | 441, 1.955 | 459, 1.861 | 887, 2.095 | 1031, 1.988 |
| 20 at once in `complete` | 469, 1.984 | 489, 1.875 | 941, 2.112 | 1207, 1.991 |
| 20 at once in `merge` | 482, 1.988 | 504, 1.879 | 964, 2.118 | 1263, 1.988 |

Every replay now ends under 2. With room, that costs at most 5% of the time. Without, a job with one loss takes up to a third longer, since its scouts must leave the room for seven more, and one with eight up to half longer.

## One fault in a small job

A random search ran 9,600 simulated jobs of 4 to 9 hosts, each with one of 14 faults, under a limit 5% above the cost of a lost host. Eight passed that limit, and are open:

| Fault | Over by | Where the bytes went |
|---|---|---|
| A node loses one file, in a job of undivided regions: four times | 0.10 to 0.30 | Part of a region's state stayed on that node, and each later task fetched it. |
| A pause in such a job | 0.03 | The same. |
| No host can reach one: twice | 0.09 and 0.10 | State was ordered from it, which counts even if the copy fails, and was then rebuilt. To prefer a rebuild for a node with broken links changed nothing. |
| A slow node | Under 0.01 | An `index` that was cancelled and begun again. |

The first row predates [the fix for lost files](../bugs/one-lost-file-cost-a-node.md), which did not end such cases.
A second search took jobs of two to five regions, and only a slow node, a lost file, or a host that none can reach. Of 2,024, a lost file took 10 over the limit, by up to 0.50, and such a host 10, by up to 0.54.
With that fix switched off, and on partly other cases, the worst were 0.68 and 0.61. We did not try to mend these.

We tried giving up the state that a task writes on a node which no longer holds its inputs. That mended two of the first four, and passed every simulated test.
On a real cluster with a broken link it then ran one `measure` 936 times, and the job never ended. Probably a real task need not read every input, as a simulated one does, and so seemed to have lost one. We took it out again.

A third search, after [the copies of state were mended](../bugs/state-was-copied-past-the-limit.md), put one fault into each of 3,000 jobs of one to six regions. Twelve passed the limit, as before that fix, and at worst by 0.30.
Seven had a host that none could reach, four a full disk, and one a lost file. Only two had copied state, and those were over by 0.07 and 0.06.
In the others a region was rebuilt, after attempts that had read their inputs and failed. Six were over by 0.03 or less. The other four were thought past saving, and so gave the rebuild scouts.
So such a fault costs at least a loss and one failed attempt, since only a failure reveals it. That explains a few hundredths. It does not show that all the failures were needed, or that those four were past saving:
one was projected at 2.05 under a limit of 2.00, and had 1.93 beside its scouts' bytes. We did not find out why.

## Several short faults

With two to four faults of under 8 s each, 116 of 3,000 simulated jobs pass a limit that has room for one lost host. In 88 the first fault meets `home` or `index`. We take it that two attempts at those were cut short after they had read the region's points, but did not read each.

A takeover while two hosts are away is another kind. Each receipt is on two nodes, and a coordinator reads them only once. It runs the tasks again whose receipts it lacks, and charges the first runs too: 3.97 at worst, for a calm 1.61.
It [now waits](../bugs/takeover-missed-receipts.md) up to 20 s for one of those hosts. The simulation has no such wait, so its figure stands for hosts that stay away longer.

## Two late losses among six hosts

A region that is lost in the last round must read and send everything again. So with `R` equal regions, `m` rebuilds take a job of `r` to at least `r × (1 + m / R)`.
That passes 2 for any plan once there are enough losses. A second copy of the state is no way out, since an index alone is about as large as its region's input.

The second loss here is the host that has just rebuilt the first one's region. The data is 200,000 points of `ledger`, and each figure is one run.

| Regions | Undisturbed | Rebuilds | Bound | Measured |
|---|---|---|---|---|
| 2 | 0.98 | 2 | 1.96 | 2.01 |
| 3 | 1.11 | 2 | 1.85 | 1.86 |
| 4 | 1.22 | 2 | 1.83 | 2.72, which we did not explain. The trial holds every `finish`, so sound owners may have seemed stuck. |
| 6, the planner's choice | 1.39 | 3 | 2.08 | 2.18 before; 1.87 after, in a run that read only two regions' points again |

Where the second host is also the coordinator's, the takeover comes while both are away. Two such runs with six regions ended at 2.50 and 2.52, and one without a takeover at 1.87. Since [the new coordinator waits](../bugs/takeover-missed-receipts.md), both end alike.
Before [the copies of state were mended](../bugs/state-was-copied-past-the-limit.md), one such run, on other nodes, ended at 2.02, and three without at 1.88. None of them copied state.

So the usual plan cannot fit three rebuilds, but a plan on half of the hosts did fit this case. We did not make that the default: every job on a small cluster would leave half of its hosts idle, and a third loss would pass the limit all the same.
A lower `--max-replication` buys that room.

## The fall to one region

29 of [the sweep's](forecast-sweep.md) 210 jobs got one region, where 91b70f1 gave 22. We ran five of the new ones with fixed regions, in one process. Each cell is `r × (1 + 1 / R)`, the cost after one late loss.

| Seed | 2 regions | 3 | 4 | 9 |
|---|---|---|---|---|
| 1129 | 2.24 | 2.46 | 2.60 | 3.07 |
| 1079 | 1.64 | 1.83 | 1.90 | 2.45 |
| 1127 | 1.65 | 1.79 | 1.86 | 2.14 |
| 1168 | 1.71 | 1.51 | 1.51 | 1.82 |
| 1192 | 1.79 | 1.77 | 1.78 | 1.96 |

So one region was forced for the first, and the others could have had four. The forecast's margin explains a part. But for 1127 and 1192 the draft of two regions took the direct exchange, at 1.42 and 1.32, which has no room for a lost host.
[That is mended](../bugs/direct-exchange-left-no-room.md). What is left is the forecast's error, which has either sign. With two regions, seed 1129 was forecast at 1.25 and ended at 1.52.
The data of `test_codes_for_missing_values_do_not_put_a_job_on_one_node` was forecast at 1.34, 1.49 and 1.63 for two, three and four regions, and ended at 1.15, 1.29 and 1.45.
No margin can take the second job's plans and refuse the first's, so only a better forecast would mend it. It costs only time.

## Waiting for a host

A host that is silent may be dead, or about to return with its work. Where the limit has no room to do that work again, a job that gives up after any time `T` passes the limit if the host returns just after `T`, and a job that never gives up hangs if it is dead.
So no rule keeps both the limit and the promise not to wait for the dead. The job waits 20 s, and only where it has no room.

## A job that starts afresh

After an upgrade to another format of tasks, or a restore, no file of the first run may be read. Every point must then be routed again, which is 0.6 to 0.8 in the jobs here even with one region.
So no plan keeps the limit once the first run has spent over 1.2 to 1.4. Below that, the retry takes a leaner plan if one is at most three times as slow.

## A stopped job's work on a host that leaves

Notice and `drain` do not hand it over. Only a running job's schedule knows which files are still needed, and can count their copies.
We weighed copying the host's whole folder, and did not build it. On four nodes, in a job of `ledger` that was cancelled in `merge`, each node's scratch was 0.86 to 0.93 of the input. Copying it would pass the limit.
Making the files again costs what a lost host does, and the plan has room for one of those.

We then measured the leanest hand-over there could be, in which the schedule itself copies only what is still needed. A job of 1.20 in four regions was cancelled, one of four nodes was drained, and the job was resumed.
Either that node stayed up and the limit was lifted, or it was killed.

| Cancelled in | Its work is copied | Its work is made again |
|---|---|---|
| `match` | 1.69 | 1.36 |
| `merge` | 1.76 | 1.60 |
| `finish` | 1.85 | 1.45 |

A region's index and lists are about 1.8 times its input, and its points travel at 0.6. So a hand-over would save time, and never helped this job to keep its limit.
A host that returns with its disk brings the work back.

## Two parts of a search on one core

The simulation's check of memory [once let](../bugs/two-searches-in-the-memory-of-one.md) a second part wait on a node, on the claim that it holds only the shared index. `search` asks for that index before it allocates anything.
`parts_that_share_a_lone_core_decode_their_index_once_and_get_past_it_one_at_a_time`, in `crates/runtime/tests/worker.rs`, now shows that a part waits there.
A real worker of one core ran eight parts over 600,000 points, two at a time, and its resident memory rose from 385 to 388 MiB. That is weak evidence alone, since pages freed by `index` may have been used again.
