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

That took half a core on each member, before the tunnels' share. Nodes now mirror that key, and ask nothing while idle. [That was not enough](#etcd-collapsed-again). During the ingests each member also sent 3,000 events a second, since every node follows every manifest. That grows with the square of the cluster, and is not mended.

We also lost ten minutes to our own script, which called `etcd found` before the first host answered, and then started the other 395.

## After the first remedies

**The question.** Does etcd now hold on hosts of one core, through 400 ingests at once? And what do the senders' order, the shorter start and the cheaper closing stages gain, on the same seed?
Each acts on waits that only separate machines have, and the replay cannot show the first.

**The answer: 540 s at a replication of 1.67, with the same digest** (`1200m-400-machines-in-order`). The limit is the same 55 s, and the even time is now 235 s. The seed, the loss and the kind of machine were as above, but it was another set of them, and etcd again needed its larger hosts.
We did not run `verify`, since the digest is that of the verified job. The ingests took 27 s at the median, 43 at the 99th percentile, and 50 at most.

| Phase | Half done, s | 90% | Last | Worker | Stores and control | Network | Stolen | Idle | They wait for | The last are last for |
|---|---|---|---|---|---|---|---|---|---|---|
| Round 0 | 9 | 11 | 15 | 23% | 4% | 9% | 3% | 63% | `survey`, `draft` and `plan` | Those single tasks |
| `route` | 25 | 27 | 32 | 43% | 5% | 19% | 10% | 24% | The coordinator's calls, we think | Slower machines (1.3 times) |
| `index`, `profile` | 55 | 63 | 81 | 54% | 5% | 20% | 11% | 10% | Their points | More work (1.5 times the CPU time) |
| `search` | 143 | 180 | 222 | 79% | 3% | 10% | 5% | 3% | | More work (1.6 times), though on faster machines |
| `sketch` | 159 | 193 | 243 | 85% | 3% | 6% | 3% | 3% | | Their own `search`: they began 53 s later |
| `match` | 298 | 305 | 314 | 74% | 3% | 8% | 4% | 11% | The last scouted parts | Nothing: scouts even it out |
| `refine` | 318 | 321 | 410 | 10% | 3% | 10% | 3% | 77% | The lost machine, until it was missed | The fault |
| `measure` | 423 | 429 | 446 | 10% | 3% | 7% | 1% | 81% | The lost region's `refine`, for 89 s | More work (1.9 times) |
| `shrink` | 451 | 454 | 457 | 15% | 3% | 10% | 2% | 71% | The last of the pass before | More work (1.8 times) |
| `complete` | 458 | 459 | 461 | 14% | 4% | 12% | 3% | 68% | The same | More work (2.9 times) |
| `answer` | 467 | 470 | 475 | 35% | 4% | 14% | 5% | 43% | The same | More work (1.9 times) |
| `merge` | 479 | 480 | 484 | 21% | 4% | 12% | 4% | 61% | The same | More work (1.8 times) |
| `finish` | 500 | 507 | 518 | 24% | 9% | 21% | 10% | 36% | Second copies | More work (1.3 times) |
| Scores | 539 | 539 | 539 | 17% | 4% | 9% | 3% | 69% | Five barriers | Waiting for others |
| **All** | | | **540** | **46%** | **3%** | **10%** | **4%** | **37%** | | |

The changes act on different phases, so one run tells them apart roughly. `index`, whose code is the same, took 3,801 CPU seconds for 3,768, so the two sets of machines were alike.

| Change | Before | After |
|---|---|---|
| The shorter start: `route` ends at | 47 s | 32 s |
| The senders' order, with dealing by speed: a machine's idle time before the last sketch | 40 s | 4 s |
| The sweep at home: `search`, CPU seconds a machine | 76 | 69 |
| Whole senders in one part: `match`, likewise | 116 | 105 |
| The cheaper closing stages: from the start of `measure` to the commit | 154 s | 130 s |
| Nothing: from the start of `refine` to that of `measure` | 93 s | 96 s |

**What stands in the way of 375 s.** Up to the end of `match` the machines are busy, so those 314 s fall only with less work. The loss costs about 90 s, in which one core indexes, sifts and sketches while the others idle. The closing passes take 130 s for 27 s of work.

The report says that a node "lost" a shard at 27 s. That was a spare third copy, which repair had made while Ray's head was silent during the ingests, and had since removed. Both real copies were there.

### etcd collapsed again

**The answer to the first question is no.** At rest the two members that we looked at now had half and two thirds of their core idle, where the first had had a tenth. On the larger hosts a member got 12 transactions and 7 probes a second, for 78 and 60 before.
But within half a minute of the 400 ingests both cores were full, and they stayed so for the four minutes until we stopped them. etcd itself then had only 0.38 of the core: the hypervisor took 0.2, and the tunnels most of the rest.

| What an ingest of all 400 asks of one member, at its peak on four cores | Each second |
|---|---|
| Transactions | 188, where it was 699 |
| Events, since every node follows every manifest | 2,700 |
| Bytes sent, which we take to be mostly each ingest's three reads of all nodes | 4 MB |
| CPU seconds | 0.9 |

So the ingests need about 30 CPU seconds of each member, which at 0.38 of a core is 80 s, against requests that time out in 5 to 8. What we *infer* keeps it down is the checks: 50 to 80 a second were logged as slow on one member, and under 5 of anything else.
A request that waits starts a check of its member every 2 to 5 s, without the leisure that a large cluster gives an idle client, and a slow check asks the other two members as well. Four earlier sets of 400 passed these ingests in about 100 s, so the margin was always thin.

**Not mended.** In the order that we would try: no rival checks while the member still answers its probes; an ingest that reads only its own copyset; nodes that hear only of their own manifests.

## With teams, beside the release

**The question.** What does a loss cost once a team rebuilds the region, and what do eight cost? Does etcd now hold on hosts of one core? And how long does `99d274fb` take on the same machines and input?
Machines differ twofold from one set to the next, so only that ratio says how far we have come.

**The answer: 709 and 830 s with one lost, where `99d274fb` took 896. That is 0.79 and 0.93, and the aim was 0.5.** The CPU time is 0.63.
All runs had `ledger` with the new seed 112, the same 400 machines of Zen 5 held to AVX2, no racks, and the digest `92e23023`. Each ran once, in this order.

| Report, `1200m-400-machines-` | Code | Control hosts | Lost | Seconds | Replication | CPU s a machine | Idle until `match` ends, s |
|---|---|---|---|---|---|---|---|
| `99d274fb` | The release | etcd and the coordinator on four cores | One, as `match` ended | 896 | 1.90 | 486 | 100 |
| `groups` | f31a59fb | One core each | Likewise | **709** | 1.88 | 304 | 115 |
| `team` | With 53a8410d in the coordinator | Likewise, and the coordinator beside a member of etcd | Likewise, and the coordinator changed | 830 | 1.87 | 302 | 261 |
| `eight-lost` | As `team` | One core each | Eight, at random | 844 | 1.997 | 292 | |

`verify` passed `groups` in 177 s, and `outliers` took 19. The other jobs have its digest, and were not verified. The release had the larger control hosts, so the ratios are against us by an amount that we did not measure.
The 540 s above are another seed's, which sent 32 bytes of sketches a point where this one sends 44. So they cannot be compared, and **what groups gain on separate machines is not known.**
This seed left no room for exact answers, which have thus never run at this size.

These are the phases of `groups`. *Network* is, as above, all CPU time outside Kestrel. A look at one machine showed that part of it is the virtual machine's own services, and not the tunnels.

| Phase | Half done, s | 90% | Last | CPU s a machine | Worker | Stores and control | Network | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Round 0 | 22 | 27 | 40 | 1 | 12% | 4% | 7% | 2% | 78% |
| `route` | 49 | 52 | 66 | 4 | 39% | 5% | 17% | 7% | 33% |
| `index`, `profile` | 93 | 101 | 113 | 12 | 42% | 4% | 18% | 8% | 27% |
| `search` | 198 | 238 | 288 | 71 | 69% | 3% | 9% | 4% | 14% |
| `sketch` | 219 | 258 | 317 | 17 | 80% | 3% | 7% | 4% | 7% |
| `match` | 435 | 445 | 472 | 160 | 74% | 3% | 9% | 4% | 10% |
| `refine` | 449 | 460 | 478 | 1 | 28% | 4% | 14% | 4% | 51% |
| `measure`, and the loss | 562 | 565 | 591 | 10 | 9% | 3% | 8% | 2% | 80% |
| `shrink` | 599 | 602 | 606 | 4 | 14% | 3% | 7% | 3% | 75% |
| `complete` | 608 | 609 | 611 | 1 | 13% | 4% | 12% | 4% | 69% |
| `answer` | 621 | 625 | 632 | 5 | 33% | 5% | 16% | 6% | 40% |
| `merge` | 636 | 637 | 640 | 2 | 20% | 4% | 13% | 5% | 60% |
| `finish` | 660 | 668 | 674 | 6 | 26% | 9% | 22% | 10% | 33% |
| Scores | 703 | 703 | 703 | 6 | 18% | 4% | 12% | 4% | 64% |
| **All** | | | **709** | **304** | **45%** | **4%** | **10%** | **4%** | **37%** |

### What follows

| Seconds of the 709 | Cause | What we would try |
|---|---|---|
| 406 | From `index` to the end of `match`, for 260 s of computing | Fewer sketches, or fewer pairs for each. [The kernel](../designs/sweep-strips.md) is within about twice its floor. |
| 119 | From there to the end of `measure`: the loss | See below. |
| 118 | The closing stages, for 24 s of work | [The later second copy](../designs/groups.md#the-second-copy), and a prompter coordinator. |
| 66 | Round 0 and `route`, which took 32 s with larger control hosts | A plan that is ready at the submission. |

**The coordinator's core is now a bottleneck.** Alone on its host, it got 0.35 of the core and left 0.16 idle, and a stage began up to 2.5 s after the one before had ended.
In `team` the seat went to the host of a member of etcd. There it got 0.22 of a full core, machines idled for over twice as long, and it lost the seat after 410 s. Nothing keeps it off such a host, although two control hosts have no member.

**No team formed in `groups`.** By our reading, the budget had about 0.06 to spare, and kept 0.08 for the teams of seven more losses. Scouts took 114 s from the loss to the end of `measure`.
Since 53a8410d, losses that have not happened keep at most half of the room. In `team`, six builders then took **87 s:** 5 to notice, 17 to route again, 8 for the index, 18 until `sketch` could begin, 23 for `sketch`, and 16 for `refine` and `measure`.
Its region was a smaller one, so part of that gain is luck. The replay had promised 36 s for a full team. Its routing takes 2 s.

**Eight losses took 1.19 times the 709 s, and left only 0.003 of the limit.** They were drawn evenly from 30 to 560 s, and fell at 196, 256, 336, 401, 461, 495, 506 and 522. The two machines of the earlier jobs were still away, so it began on 398.
None fell in the closing stages, where a loss costs most. That job also began 228 attempts at `index` that came to nothing, from 55 s on, and routed points cost 0.07 more than in the others. Two healthy machines were called unreachable at 62 and 64 s, as the points were fetched, and teams fetch ahead. We did not find out how many attempts each of those explains.
No rack was lost on separate machines.

### etcd no longer collapses, but ingests still fail

With etcd on hosts of one core and [its lighter load](../designs/ingests-at-once.md), 345 of 400 ingests at once were acknowledged, in 102 to 195 s. The cluster then recovered by itself, and the other 55 passed together in 20 s.
On the larger hosts, the release's 400 had all passed within 51 s.

The leader's core was full for two minutes, of which etcd had a third. Its log has 3,434 rejected connections, 4,740 slow checks and 828 failures to revoke a lease, and Ray's head moved.
Of the 55, 43 found no second host for their label, 10 found only the same three hosts for a shard, and 2 timed out. So we *infer* that most nodes had lost their leases. A slow etcd still costs leases, and an ingest does not wait for the members to return.

## A rack of twenty

**The question.** Does the full load commit under 2 when twenty machines go at once, as `match` ends? And what do a coordinator away from etcd and a cheaper schedule gain, on the same seed?
The replay says 738 to 956 s at 1.97, but it has neither the repair of 5% of all stored files, nor a coordinator that loses twenty connections on one core.

**The answer: 607 s at a replication of 1.977. The 380 machines that were left then took 521 s at 1.84, with one more lost.** Each ran once, at 6ccbad04, and had the digest `92e23023` again.
`verify` passed the first in 117 s, after both losses. The machines were EPYCs of one core held to AVX2, control hosts included, in twenty named racks. The victims were destroyed with their disks as `match` ended.

**These machines were faster, so the times do not compare with the 709 and 896 s above.** `index`, `sketch` and `finish`, whose code is the same, took 0.6 to 0.7 of the CPU time. So did the whole job, so the sweep's last gain does not show here.
`99d274fb` did not run on them. Scaled so, it would take about 600 s on 400 with one lost, and our 521 s on 380 would be 0.87 of that.

| Phase | Rack (`1200m-400-machines-rack-lost`): last ends, s | One (`1200m-380-machines`): half done | 90% | Last | CPU s a machine | Worker | Stores and control | Network | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| Round 0 | 16 | 7 | 8 | 13 | 1 | 25% | 3% | 10% | 5% | 59% |
| `route` | 25, for 90% | 16 | 18 | 20 | 3 | 47% | 3% | 10% | 6% | 35% |
| `index`, `profile` | 53 | 36 | 39 | 46 | 8 | 55% | 5% | 18% | 10% | 13% |
| `search` | 156 | 102 | 119 | 145 | 50 | 78% | 3% | 9% | 5% | 6% |
| `sketch` | 170 | 115 | 135 | 161 | 12 | 83% | 3% | 7% | 3% | 4% |
| `match` | 269, for 90% | 257 | 262 | 271 | 111 | 77% | 2% | 8% | 4% | 8% |
| `refine`, `measure`, and the loss | 510 | 359 | 360 | 450 | 8 | 9% | 2% | 6% | 4% | 80% |
| `shrink` to `merge` | 550 | 477 | 478 | 479 | 8 | 5 to 38% | 3% | 3 to 13% | 2 to 7% | 39 to 90% |
| `finish` | 579 | 493 | 497 | 501 | 4 | 28% | 9% | 23% | 12% | 27% |
| Scores | 601 | 516 | 516 | 517 | 4 | 22% | 4% | 10% | 5% | 61% |
| **All** | **603** | | | **518** | **210** | **42%** | **3%** | **8%** | **5%** | **43%** |

The client waited about 3 s longer than the reports say.

**The control hosts are no longer the bottleneck.** The coordinator and Ray's head each had a host without a member of etcd, and kept it. The coordinator used 0.28 of its core and left 0.37 idle.
All 400 ingests at once passed at the first try, the last in 48 s. Round 0 and `route` took 20 s where they had taken 66, and the closing stages 68 s for 118. Faster machines explain part of each.
All twenty machines of the rack were written off in one step, and every file had two copies again when we looked, half a minute after the commit.

| Seconds of the 518 | Cause | What we did, or would try |
|---|---|---|
| 251 | From `index` to the end of `match`, for 181 s of computing | Fewer sketches, or fewer pairs for each. |
| 179 | **The loss: one core rebuilt the region, with no team and no scout.** The budget kept all its room for another rack. | [A team may now borrow that room](../designs/room-for-a-rack.md). The replay gives 410 s for the job. No real run has confirmed it. |
| 68 | The closing stages, for 16 s of work | [The later second copy](../designs/groups.md#the-second-copy). |
| 20 | Round 0 and `route` | A plan that is ready at the submission. |

Of the 179 s, 15 went to one `route` that waited for its machine's core. That machine spent over half of those seconds in its kernel, and sent and wrote nearly nothing. We do not know why.

The rack cost 230 s. Its twenty regions had some scouts and no teams, and all waited for the `match` of five owners for the last minute.

### A thousand machines were not run

Starting and filling 400 machines took ten minutes before the first job, and what we could still borrow would have held 1,000 for fourteen. So 400 is the most that has run, and [the projection](projection.md) stands in for more.

## On one machine

`kestrel knn` with AVX2 on an otherwise idle EPYC of 32 cores, three times for each commit in turn. The three jobs ran side by side, on 16, 8 and 8 cores. Each had one digest, and replications within 0.001.
`f048acf2` has the sweep at home and the cheaper closing stages, but not the shorter start. These regions are searched in one part, where the sweep at home gains most.

| Data, regions | | `home`, CPU seconds | `match` | The job | The job, seconds |
|---|---|---|---|---|---|
| 17.8M dense, 8 | `99d274fb` | 614, 614, 564 | 522, 533, 463 | 1,345, 1,343, 1,206 | 99, 96, 87 |
| | `f048acf2` | 446, 415, 426 | 293, 259, 255 | 904, 829, 825 | 69, 60, 60 |
| An encoder's 10M, 8 | `99d274fb` | 181, 178, 162 | 106, 109, 102 | 379, 372, 345 | 56, 53, 47 |
| | `f048acf2` | 138, 137, 133 | 63, 54, 59 | 280, 262, 259 | 46, 38, 36 |
| `ledger` 10M, 30 | `99d274fb` | 162, 163, 153 | 167, 171, 160 | 455, 455, 431 | 72, 73, 67 |
| | `f048acf2` | 157, 151, 147 | 135, 131, 125 | 397, 379, 364 | 66, 57, 53 |

The medians give 0.62, 0.70 and 0.83 of the CPU time. The first commit's runs became a tenth faster as the host grew quieter, and the last pairs alone give 0.68, 0.75 and 0.84.
