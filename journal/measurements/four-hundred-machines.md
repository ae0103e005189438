# The full load on 400 separate machines, with scouts

Each question was written before its machines were started. Every figure is one run, on virtual EPYCs whose speeds differ up to twofold, and whose network takes CPU time.
The reports are in `runs/`. **The first three sets of 400 had AVX-512. Most of the fourth had only AVX2, as that of 08b52fe did.**

## The first 400

**The question.** 100 machines exchange 1.4 when calm, so they have room that the full load lacks, and the replay has the regions of an older plan.
What does the full load exchange with today's plan and sides, how even are its regions, and what do its barriers and one loss cost? Only the full load has those borders.

**The answer: 981 s at 1.975, through four lost machines** (`1200m-400-machines-four-lost`, commit cd68bf7). That is 2.27 times the even time of 432 s. One was frozen as round three began, and three died unbidden late in `match`.
Without scouts and redos it exchanged about 1.83, forecast as 1.82. `verify` passed it in 288 s, of which about 40 were spent waiting for single pieces.

| Seconds | What ran |
|---|---|
| 0 to 50 | Round 0, `route`, and the fetch of `index` |
| 50 to 575 | `search`, `sketch` and `match`, on 0.79 of each core. That fell to 0.52 around 335 s, as regions waited for the last sketch. |
| 575 to 763 | Four rebuilds, which overlapped. The frozen machine's took 62 s with 15 scouts. Two others got only five and seven, and took 120 s. |
| 763 to 978 | The closing stages, for 43 s of mean CPU time. See [owner-stages](../designs/owner-stages.md). |

**The cluster did not start on hosts of one core.** That cost 20 minutes, in which the machines aged into the unbidden losses.

| Try | What happened |
|---|---|
| Start all hosts, then found etcd | The first member was flooded, and never got its other voters. |
| Found it, then start six hosts a second | All three members collapsed near 350 nodes, and elected no leader again. |
| An early form of [the clients' backoff](../bugs/ingest-overloaded-etcd.md) | Still no steady leader after 100 s. |
| etcd on three hosts of four cores | All 400 ingests passed. But Ray's head, on one core, gave only 22 nodes a worker. `status` called all 400 up, and a job began on the 22. |
| The head and the coordinator on those hosts too | The job above, with that early backoff. |

We first blamed that slow job on its coordinator, and then on skewed shards. Both were wrong.

**Its digest was not the recorded one.** The generator's matrix products round otherwise with AVX-512, so the points differed. `OPENBLAS_CORETYPE=Zen`, with NumPy's AVX-512 switched off, gives the bits of AVX2.

## What the schedule learnt from it

The replay now reads reports that have scouts. Its machines are alike, so for these rows each task was given its real wall time, which brings the wait for the last sketch back. Bytes are at 0.92, and one machine is lost at `refine`.

| Change | Last sketch, s | Job, s | Replication | Kept |
|---|---|---|---|---|
| None | 346 | 929 | 1.903 | |
| A scout for each part of a lost region, while most nodes are idle; no help for the last searches | 351 | 932 | 1.902 | Yes |
| Also plan for the end of `search` alone, once 5% of the regions are left. A second of it counts in full | 319 | 921 | 1.935 | |
| … counts for 0.3 | 330 | 922 | 1.930 | Yes |
| … for 0.1 | 337 | 928 | 1.914 | |
| … for 0.1; for 0.04; both from 15% of the regions on | 315; 351 | 925; 927 | 1.927; 1.911 | |

These gains are small and dear. We kept 0.3, since a real scout escapes a slow machine and a replayed one does not. The second row shows no gain here; it is kept for the two real rebuilds that got too few scouts.
With the third row, the recorded four losses fell from 901 s to 882, and a rack of 20 from 1,028 s to 991, but from 1.92 to 2.01.
Choosing a lost region's owner by its share of a core failed two fault tests and showed no gain, so only scouts are chosen that way.

The plain replay, with all that and bytes at 0.9:

| Lost | Seconds | Over the even time | Replication |
|---|---|---|---|
| None | 742 | 1.71 | 1.92 |
| One at `refine` | 815 | 1.88 | 1.93 |
| The same on 1,000 machines, where a step takes 37 ms | 824 | 1.90 | 1.93 |
| Eight at random | 980 | 2.27 | 1.91 |

## 100 machines

**The question.** With a limit that leaves as little room as the full load's, does a job keep it, and what does a rack cost when its machines really vanish with their disks?
These had one core and AVX2, in 20 racks, with 300M points of seed 3108, at commit b0130cb. All 100 ingests passed at once.

| Report | Lost | Seconds | Over the even time | Replication |
|---|---|---|---|---|
| `300m-100-machines-tight`, with a limit of 1.6 | None: the doomed machine got no region | 555 | 1.91 | 1.48 |
| `300m-100-machines-rack-lost` | A rack of five in `match`, with the coordinator and a member of etcd; then one more at `refine` | 657 | 2.32 | **2.01** |
| Not kept: cd68bf7 on the 95 that were left, without scores | None | 546 | | 1.49 |

All three have one digest, which checks the [cones](../designs/cones.md) against the exchange before them. The six losses cost 1.18 times the calm job. Three faults showed, each now mended; the first two have tests.

- **Four healthy machines were called slow in round 0,** for dips of a second or two. They got no region, so others got two, and one of those ended most of the barriers last. A long job now forgets single verdicts when it is planned.
- **Four sound regions moved after the sixth loss,** which added 0.32. No verdict was logged. We infer that their owners were scouts whose copies were overdue: that made a node unfit to own anything, and the simulation shows the same.
- **A scout beside the coordinator** took 79 s for 19 s of work, and ended `match` 35 s late. A node that gets under half the usual share of its core now scouts nothing, and from 90 hosts the control hosts are spared.

## The second 400

**The question.** Do hosts of one core now carry etcd and Ray's head, what do the shorter messages and closing stages gain there, and is the digest still that of 08b52fe?

**The answer: 633 s at 1.884, through one machine frozen as round three began** (`1200m-400-machines-one-lost`, commit c2b12f8). Every host had one core. All had workers 71 s after they began to start, and 400 ingests at once took about 100 s.
Each ingest was allowed two retries, and we did not count those. Without scouts the job exchanged about 1.73, as forecast. `verify` passed it in 217 s, which is 0.34 of its time, where the aim is a quarter.

**These were Zen 5 processors.** The job took 0.60 of the first one's CPU time. `search` took 0.57, though its code gained only a twentieth, so nearly all of that is the hardware or quieter neighbours.
The even time is thus 260 s, and the job took **2.43 times that,** where the aim is 1.7. On machines like the first 400, we expect about 850 s.

| Seconds | What ran | To try |
|---|---|---|
| 0 to 85 | Round 0, `route` and the fetch of `index`. They took 50 s with a coordinator of four cores. | Fewer tasks: there are four for each of 2,617 shards. The early search for repeated ids is new here too. |
| 85 to 414 | `search`, `sketch` and `match`, on only 0.55 of each core until `balance` at 143 s | Record the pace sooner. |
| 414 to 516 | The rebuild, and `measure`. Its last `sketch` took 30 s, and every `measure` waited for it. | Spare a redo the spanning trees. |
| 516 to 628 | The other closing stages, which took 176 s in the first job | One `finish` waited 29 s for its second copy. |

**Its digest is `0dfe61a4b4c3bc607acbc77b4eb6ae73`, and not the recorded one. We have not found why.** We asked for the bits of AVX2, and one slice made so equals that of a real AVX2 machine, as does the bot's longest k-distance.
The recorded run kept no checksums of its input, so some of its machines may have made other bits; the count of threads changes them too. `verify` samples only 6,000 lists, so it cannot rule out a rare lost neighbour in either run.
To settle it, run 08b52fe and today's code on one ingested full load. On one core, `OPENBLAS_CORETYPE=SkylakeX` gives the first 400's input, whose digest is `580da21950ce5e29ce94d67f9741f1f9`.

**A second job, on that input, gave that digest: 859 s at 1.938, through nine lost machines** (`1200m-400-machines-nine-lost.txt`; we fetched a moment too soon, and have only this summary of its report). So the changes since cd68bf7 alter no row of it, and only the comparison with 08b52fe is open.
Eight machines were frozen at moments drawn from the first ten minutes, and one died unbidden. Six of the nine came after `match`, and their rebuilds followed each other for about 260 s.
That is 3.3 times the even time, where the aim is 2.0. `verify` was not run on it.

## The digest of 08b52fe

**The question.** Does 08b52fe give `0dfe61a4…` on the input that gave it to today's code? If not, one of them loses a neighbour at a size that no one machine holds.
A digest does not depend on the cluster's shape, so 80 hosts of five cores will do, on which 08b52fe is fastest.

**The answer: it does** (`1200m-400-nodes-08b52fe-digest`). So both give the same 1.2 billion rows on the same input. We infer that the recorded `e327dd0d…` came from other bits, as one set of machines can mix processors. That input is gone.
We cancelled a first job, since 08b52fe [cut its regions into 52 segments](../bugs/one-probe-made-segments.md), and fixed the layout for the second: 569 s at 2.10, calm and without scores.

## The missing fifth of each core

**The question.** In `match`, which moves few bytes, a worker got 0.89 of its core on 100 machines, 0.86 on 128, and 0.82 on 400. Who takes the rest, and how much of it is ours?
Six one-core machines can show the constant part, and what idle connections cost there.

**The answer** is in [quiet-cores](../designs/quiet-cores.md).

## The third 400

**The question.** Does a coordinator of one core keep up, now that it pings less and sends tasks in batches? Do the workers get more of their cores, and does `verify` take a quarter of the job?
All three costs grow with the count of real peers, so fewer machines cannot tell.

**The answer: 508 s at 1.920, through one machine frozen as round three began** (`1200m-400-machines-quiet`, commit 896a8ee, Zen 5). Its digest is `0dfe61a4…`, and `verify` passed it in 120 s, or 0.24 of its time.
That is **2.0 times the even time** of 252 s, where the aim is 1.7.

| Seconds | Before | What ran |
|---|---|---|
| 0 to 29 | 0 to 73 | Round 0 and `route` |
| 29 to 324 | 73 to 414 | `index` to `match` |
| 324 to 407 | 414 to 516 | `refine`, the rebuild and `measure` |
| 407 to 504 | 516 to 628 | The other closing stages |

`outliers` took 43 s and `groups` 11 s, but beside the next 400 ingests and their generators. Together those starved the control hosts: leases ran out, Ray's head moved four times in a minute, and every worker restarted. All the points arrived; each ingest was allowed two retries.

**A second question, for the same machines.** Every full load so far had seed 2027. What does a fresh seed take, with eight machines destroyed at random moments?

**The answer: 806 s at 1.713** (`1200m-400-machines-fresh-seed`, seed 8108). `verify` passed it in 186 s. That is **3.7 times the even time** of 214 s, where the aim is 2.0.
It began on 398 machines, as two had died unbidden, one of them among the eight drawn. Seven were destroyed, an eighth died unbidden at 755 s, and a ninth lost its links to 17 peers.

| Fault | Cost | State |
|---|---|---|
| The machine with broken links lost its region, and so was the least busy. It was given two later lost regions, and failed to fetch each after 38 s. | 80 s | Open. [A patch](four-hundred-machines-broken-links.patch) passes over such a node, and breaks no simulated test. We could not stage the fault, so we left it out. |
| The last rebuild began only when the one before had ended. Four of its `route` tasks started 37 s late. | 37 s | Open; cause unknown. |
| After the first loss, in round one, the coordinator took 3 to 5 s to answer. It had moved to a host of etcd, and repair was running. | About 40 s | Open. Queued parts of `search` should hide some of it. |
| While all were busy, a lost region took up to 100 s to reach `sketch`. | Not known | Open. |

## The fourth 400

**The question.** The sketches have since become finer, and the join has changed. Is the full load's digest the same, does it still keep its limit, and do early connections shorten `index`?

**The answer: 747 s at 1.929, through one machine frozen as round three began** (`1200m-400-machines-avx2`, commit 888ce7d). Its digest is `0dfe61a4…`, and `verify` passed it in 125 s, or 0.17 of its time.
369 machines had only AVX2, and 31 had AVX-512. So this is the nearest match to the 2,938 s of 08b52fe, which lost eight machines and would have taken about 1,850 s with one.
It meets the aim of 800 s, but is **1.86 times the even time** of 400 s, where the aim is 1.7. Without scouts it exchanged about 1.75, forecast as 1.73.

| Seconds | What ran |
|---|---|
| 0 to 52 | Round 0 and `route` |
| 52 to 495 | `index` to `match` |
| 495 to 616 | `refine`, the rebuild and `measure` |
| 616 to 743 | The other closing stages |

- Early connections showed no gain. Three healthy nodes were taken for unreachable in the shuffle, so 282 `index` tasks failed after waiting 8.9 s, and began again with what they had fetched. We have not found why.
- A second machine was declared dead at 573 s, but went on with its region 3 s later.
- Reading a step's files at once did not shorten `verify`'s join: its mean calls took 6.6, 7.0, 3.7 and 4.0 s, against 6.1, 5.8, 3.5 and 3.8.
