# Replaying a recorded job

**The problem.** The first run on 400 separate one-core machines took 2,938 s at a replication of 2.03, with the machines 20% busy. `match` ended at 1,139 s, and one lost machine then cost 507 s.
The simulation had shown none of that, because its made-up regions are within 15% of each other and leave 0.4 of room under the limit. A change to the schedule could be judged only on 400 real machines.

**The choice.** The simulation takes a report as its workload (`crates/scheduler/tests/simulation/record.rs`). The real `Schedule` drives it, on the same simulated machines as the fault tests,
so a replay also checks its commit. [bench/README.md](../../bench/README.md#the-simulation-of-a-recorded-job) has the command. The report is `runs/1200m-400-machines.json.xz`.

| Option | Why not, or why |
|---|---|
| Deal the recorded work out on paper | It takes a second, and gives 1,127 s for `match`. But it has no schedule, no budget and no faults. |
| Make the made-up jobs more uneven | Their numbers would be chosen, and nothing would say when they were right. |
| A second, lighter simulator | Each new kind of task or copy would have to be simulated twice. |
| **The report, in the present simulation** | It needed [a cheaper step](cheap-steps.md) to be of use. |

## What is read, and what is inferred

No number was fitted to an outcome. The results below are those of the first version that ran to its end.

| | Source |
|---|---|
| A task's CPU time, and its waits for inputs and outputs | Its first success. The report has only its 25,000 longest attempts, so the rest of a round's CPU time goes evenly to its other tasks. |
| The share of a core | CPU time over the time spent computing, pooled over all tasks: about 0.8, for every machine. |
| A second `match` | The recorded one, where the part had one. Otherwise the mean of those, 0.56 of the first. The eight regions ran from 0.46 to 0.72. |
| The plan and its forecast | The report's. What `balance` expected of each region is not recorded, so the plan's forecast stands for it. |
| A file's bytes | **Inferred.** The report has each kind's total. It is shared by the CPU time of the writing tasks, less the share of repeated attempts. |
| Which regions have a border | **Inferred.** While three regions were lost, 105 of 398 could run `merge`, so a pair has a border with a chance of 0.36. Each region draws about 140 neighbours. |
| Which sender an early part waits for | **Inferred** from the `sketch` tasks that had ended when it began. At least half of a region's parts are taken to be early. |
| The speed of a copy | **Inferred** from `finish`, which sent its results at 54 MB/s while all machines did so. On a quiet network that is probably too slow. |
| A silence of 4 s, a reading of the meters every 2 s | The failure detector's and the coordinator's settings for such a job. Time goes in ticks of 0.2 s. |

## Against the real runs

Each cell has the simulated figure, and then the real one. Losses strike the owners of the recorded regions, at the recorded times after `refine` began.

| | 400 machines, eight lost | 128 machines, calm | 128 machines, one lost |
|---|---|---|---|
| `match` ends, s | **1,137; 1,139** | 445; 445 | 433; 443 |
| The first loss: from then to the start of `measure`, s | **539; 507** | | **203; 85** |
| `measure` to `answer`, s | 89; 103 | 50; 52 | 52; 53 |
| `merge` to the commit, after the last loss, s | 80; 106 | 52; 65 | 56; 72 |
| The whole job, s | 2,978; 2,938 | 553; 568 | 744; 653 |
| Replication | 2.026; 2.032 | 1.875; 1.990 | 1.928; 1.989 |
| Busy | 20%; 20% | 48%; 46% | 34%; 39% |

The cell for `measure` to `answer` on 400 machines is from the replay with only the first loss. These are the figures of the schedule before [scouts](scouts.md). A test still holds the end of `match` to 15%.

- **The loss on 128 machines is a miss.** That run is of an earlier schedule, which spent all the room under the limit on helpers, in the calm job too. Today's
  [keeps room for the next loss](../bugs/recovery-spent-the-next-reserve.md). With `--bytes 0.9`, which gives it that room back, the loss costs 82 s. We did not run the earlier schedule to prove it.
- **The end of `match` is the easy figure.** With no helpers it is little more than the heaviest region's recorded work over the share of a core.
- **The 539 s rest on the lost region's own second `match`,** which took 0.46 of its first. At the mean of 0.56 it would be about 615 s, or 21% too long. Other regions' losses have that doubt.
- **The start is 11 to 20 s short, and the close about a quarter.** The simulated coordinator is never late, no node is called dead by mistake, and `finish` gets 0.8 of a core where it really got 0.65.
  These errors will matter once the job takes 800 s.
- **A task waits as long as it was recorded to,** whatever its bytes, and readers do not slow a machine that serves them. A new kind of transfer needs a cost of its own.
- **`kill_worker` discards the inputs that a worker had kept,** though the real worker [holds them on disk](../bugs/lost-head-repeated-the-shuffle.md). So the simulation overstates what a dead worker costs.
  Mending it would change what the present seeds do, and no replay kills a worker alone.

## The baseline

This is the schedule in which a region is rebuilt with helpers only if the limit has room for whole copies. The even time is 584 s: the CPU time, less what was redone, over the machines. The ratio is to that.
Each row is one run. The rows that lose one drawn machine have `--seed 1`, which among 400 draws machine 124.

| Options | Seconds | Ratio | Replication | Busy |
|---|---|---|---|---|
| None | 1,315 | 2.25 | 1.989 | 44% |
| `--lose 100` | 1,314 | 2.25 | 1.991 | 44% |
| `--lose 400` | 1,394 | 2.39 | 1.993 | 42% |
| `--lose 700` | 1,560 | 2.67 | 1.992 | 38% |
| `--lose refine` | 1,893 | 3.24 | 1.993 | 31% |
| `--lose answer` | 1,944 | 3.33 | 1.994 | 30% |
| `--lose finish+10` | 1,950 | 3.34 | 1.993 | 30% |
| `--lose score-measure` | 1,327 | 2.27 | 1.989 | 44% |
| `--lose-recorded 1` | 1,843 | 3.15 | 1.993 | 32% |
| `--lose-recorded 1 --match-time 0.77 --bytes 0.8`; the even time is 493 s | 1,568 | 3.18 | 1.878 | 32% |
| `--lose-recorded 8` | 2,978 | 5.10 | 2.026 | 20% |
| `--lose-random 8 --seed 1` | 1,895 | 3.24 | 2.008 | 31% |
| `--lose-random 8 --seed 2` | 1,804 | 3.09 | 2.014 | 33% |
| `--rack 20 --lose 100` | fails: a shard is lost | | | |
| `--rack 20 --shards-across-racks --lose 400` | 1,572 | 2.69 | 2.056 | 38% |
| `--rack 20 --shards-across-racks --lose refine` | 1,973 | 3.38 | 2.065 | 31% |
| `--machines 1000`; the even time is 589 s | 1,316 | 2.24 | 1.998 | 45% |
| `--machines 1000 --lose refine` | 1,965 | 3.34 | 2.000 | 30% |
| `--machines 1000 --lose-recorded 8` | 2,965 | 5.04 | 2.013 | 20% |
| `--machines 1000 --rack 20 --shards-across-racks --lose refine` | 1,961 | 3.33 | 2.028 | 30% |

Eight random losses cost far less than the recorded eight, since most fall before the end of `match`, and their rebuilds overlap. A rack costs little more than one machine, for the same reason.
With a fifth fewer bytes the job ends 0.12 under its limit, and the loss still costs as much for its work. We did not find why that room buys no time.

A job on 1,000 machines repeats the recorded regions, so it has three billion points, and its heaviest region is no heavier. Its stages of one task take no longer than they did. Both flatter it.
