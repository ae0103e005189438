# Evening out hosts, at their measured pace

**Problem.** At [the full load](../measurements/full-load-balanced.md) the hosts ended `match` between 246 and 413 s, and none began it before 131 s. The [rules](balance.md) evened out *regions*, by a model.
But a host's nodes [lend each other their cores](lending-cores.md), so only its sum matters; and equal virtual machines differed in speed by up to 1.9 times.

**The full load now meets 8 minutes on one seed, and misses it on a harder one.** The [runs](#every-run) are below.

## What changed

- **`balance` evens out hosts,** with a cap on any one region. It sent 1 to 2% more sketches than the cheapest rules would have, while its target was the median host. The target is now the mean, and we have not counted again.
- **It uses measured times, and is still a pure function.** When 60% of the home search has run, the schedule notes each region's host and the seconds of its timed parts: the job's *pace*.
  The coordinator writes that into the job's spec in etcd, once, and only then starts `balance`. So every attempt, under any coordinator, reads the same input.
- **Each large sender has parts of its own** in its receiver's `match`, which start when that sender has written. Only the last parts wait for everyone. This replaces the early and late halves.
- **No host that has a region steals before the rules are known,** since they may give it work for free.

| Option | Why not, or why |
|---|---|
| Let `balance` differ between attempts, and keep the first | If both copies of the rules were lost, a second set would miss neighbours silently. |
| Let the plan group regions into hosts | Pure, but blind to speed, and the plan's forecast of a region's `match` correlates only 0.3 with the truth. |
| Sort senders into early and late by their measured ends | The last of 200 "early" senders is never early. A part that awaits at most five is. |
| **Record the pace, then treat it as input** | One write to etcd. |

## What predicts a region's `match`

The error in a host's sum, by regression on one run of 130 regions. The model's costs and counts are the base.

| Corrected by | Error |
|---|---|
| The host's pace, with a fifth of the home search timed | 7.8% |
| The host's `index` times | 7.2% |
| The host's pace over the whole home search | 5.7% |
| The region's own pace over the whole home search | 5.4% |

So we wait for 60%, and pool each region with its host. **In the next run the error was 7.8% again**, and 6.7% even in hindsight: the machines' speeds drift within a job. Hence the power 3/4 on the measured slowness.
The same regression showed the home search priced at half its cost, and a marginal sketch at 0.85 of the usual where 0.5 to 0.7 fits. Both were changed, on `ledger` alone.

## Every run

`ledger` with scores and default options, on virtual EPYCs, from submit to commit. The reports are in [runs/](../runs), except the three marked *. *Calm* is the replication less copies of state and an estimate of what the loss sent again.

| Points, seed | Nodes, on hosts | Code | Lost | Seconds | Replication | Calm | Forecast | Busy | Straggler | Checked by |
|---|---|---|---|---|---|---|---|---|---|---|
| **1.2 billion**, 912 | 400, on 80 | `6c72e6c` | a host, destroyed in round three | **426** | **1.92** | 1.74 | 1.63 | 55% | 1.46 | `verify` |
| **1.2 billion**, 911 | | | the same | **548** | **1.98** | 1.94 | 1.79 | 56% | 1.43 | `verify` |
| | | | the same; and a replaced host could not be read | **431** | **3.21** | | | 69% | 1.16 | the same digest |
| 200M, 931 | 1,008, on 48 with 384 cores | after `8946248` | a host of 21, frozen | **147** | 1.92 | 1.81 | 1.68 | 28% of the cores | | `verify --quick` |
| 384M, 921 | 128, on 128 | `5efc536` | nothing; a replaced host could not be read at first | 569 | 1.99 | | 1.69 | 46% | 1.57 | `verify --quick` |
| | | | a node, destroyed in round three | 653 | 1.99 | 1.78 | | 39% | 1.65 | the same digest |
| 390M, 901 | 130, on 26 | `6ea3dbd`, before | nothing | 308 | 1.81 | | 1.57 | 71% | 1.26 | the digest of three others |
| | | the first draft | nothing | 304 | 1.86 | 1.65 | 1.62 | 72% | 1.24 | that digest |
| | | the second | nothing | 304, 303*, 318* | 1.87, 1.88 | 1.67 | 1.59 | 70 to 72% | 1.24, 1.30 | **[one row was wrong](../bugs/lost-neighbour.md)** |
| | | with that mended* | a host, unbidden, in round one | 307 | 1.92 | | 1.59 | 71% | 1.26 | that digest |

The aims were 480 s at the full load, 160 s on 1,000 nodes, and on about 128 machines 75% busy, a straggler ratio of 1.25 and 10% for a lost node. The full load's earlier runs, on another seed, took 543 and 686 s.
Its new code also has [a cheaper walk](cheaper-walk.md), [the screen](screen.md) and [faster closing passes](closing-passes.md), so the gain is not this entry's alone.

- **The barrier is gone:** on seed 911 the cores were about 90% busy from 40 to 240 s. A host's work varies by 12% (one standard deviation), where it was 20%.
- **At 130 nodes it gained nothing:** 304 s against 308, for 0.06 more replication.
- **What is left is room under the limit.** Seed 911 needs 1.94 with no theft. Its hosts ended `match` between 237 and 385 s, and the lost regions took 57 s on one host each. Once the second run had given up the limit, `match` ended at 315 s and the loss cost 20.
  The planner chose 398 regions on a forecast that was 8% low; with a true one it would have taken fewer.
- **One node on each machine is the worst case.** Nothing can be lent, so a slow machine can only shed sketches or be stolen from, and the room was spent. The lost node added 15%.
- **After `match` there are 70 to 100 s** for about 35 of CPU time. Writing the results takes 24 to 36 of them.

## A host that fails during `index` is dear

In the run that ended at 3.21, 181 `index` tasks each fetched their points, failed on one holder, and fetched them all again. That cost 0.32, which put the limit out of reach, and the schedule then stole freely, as it is meant to.
**This is not mended:** an attempt that fails should keep what it has fetched for the next. Any host that dies in those few seconds would do the same.

The holder had just replaced a destroyed machine. [The first cure](closing-passes.md) retried only connections that had received something. But a call that was given up while the machine was gone left a connection that never had, and each reader's next
fetch waited 4 s on it. Now any connection older than a second is retried. A test reproduces the failure and passes with the cure; we have not replaced a real machine since.

## Wrong guesses

- **That the machines' speeds were most of the unevenness.** They were 13% of a region's 37%.
- **That the median host was the right target.** Half the hosts then stayed light, down to 0.6 of the busiest.
- **That the extra sketches of `balance` were why the forecast is low at size.** It is still 6 to 8% low.
