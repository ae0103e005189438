# What a rack, a notice or a host costs at 30M points

**The question.** [Racks](../designs/racks.md) and [notice](../designs/notice.md) had been timed only on four crowded cores, or in the simulation.
The aims were 1.8 times the calm time for a lost rack, a quarter more for notice to a tenth of the hosts, and 15% more for one lost host.

All jobs below had 30M points and scores, on hosts of one node that shared 32 quiet virtual EPYC cores. **Each figure is one run.**
A fault struck as its round began, which is not always that round's worst moment, and took the hosts' disks too.

## Forty hosts in eight racks

This is `ledger` with seed 4301, at `06d7c4d`. Every job had the digest `dd95eadb`, and passed `verify --quick` while the hosts were still away. After each rack's loss, so did the calm job's earlier result.

    bench/main_job.py WORK --data LEDGER --nodes 40 --racks 8 --kill --quick --job-option=--scores \
        --calm-first --repeats 4 --rack 0 1 2 4 --round 4 2 1 3

| Lost | Round | Seconds | Over the calm job | CPU seconds | Replication | Tasks redone |
|---|---|---|---|---|---|---|
| Nothing | | 121 | | 2,161 | 1.58 | 10 |
| Rack 2, with a member of etcd and the coordinator | 1 | 106 | 0.87 | 1,666 | 1.64 | 10 |
| Rack 1, with a member of etcd | 2 | 105 | 0.86 | 2,009 | 1.80 | 128 |
| Rack 0, with a member of etcd | 4 | 128 | 1.05 | 2,089 | **2.01** | 214 |
| With `--copies 3`, two hosts of one copyset, with a member of etcd, Ray's head and the coordinator | 3 | 130 | 1.07 | 1,962 | 1.78 | 245 |
| Four hosts with 30 s of notice, 15 s apart | 1 | 107 | 0.88 | 1,951 | 1.85 | 7 |

Rack 4 was destroyed in round 3. That job committed and passed `verify --quick`, but our own time limit ended the benchmark before it printed the time and the digest.

**These ratios flatter.** The calm job was the cluster's first, and used the most CPU time. Against the fastest run, the worst is 1.24.
Forty hosts also shared 32 cores, so a lost rack took no core away. And in every run `search` ended only after 66 s or more, though it had 13 to 17 s of even work, so an early rebuild could hide in that wait.
On 30 hosts the same data's `search` ended at 39 and 46 s. We did not find which region was late, nor why scouts took only 8 to 19 CPU seconds of `search` in the jobs that rebuilt nothing.

**Notice.** The hosts left 2.7, 11.1, 3.7 and 6.1 s after SIGTERM. Three tasks ended twice, one of `scan` and two of `route`, and the report counts 1 CPU second as redone. The calm job had five of each.
Those stages were over after 5 s, and the first notice came at 15 s. So no task that had ended was run again because of a notice.

**Three copies do not carry a job through any two hosts.** etcd has three members, so the loss of two of those needs a restore. That is 3 of the 780 pairs, and was not run here.

## Thirty hosts

One host that had no member of etcd was destroyed, at `6fd06d7`. `bench/main_job.py --nodes 30 --kill --calm-first --destroy 12 17 22 --round 2 3 4` stages the same faults.
Each dataset had one digest, which was also that of `08b52fe`. The calm jobs passed `verify --quick`. Round 1 was not run.

| Data, seed | Calm: seconds, replication | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| `ledger`, 4301 | 77.5, 1.47 | +5%, 1.54 | +4%, 1.63 | +13%, 1.64 |
| `encoder`, 4304 | 61.4, 1.59 | +8%, 1.67 | **+19%**, 1.80 | **+17%**, 1.76 |

`encoder` misses the 15%. A loss redoes only 32 to 46 CPU seconds, but as a chain. In its round 3 that took 10 s: 1 for `route`, 1 for `index`, 4 for `search`, 2 for `sketch` and 2 for `match`.
From round 3 on, the other hosts have little to do meanwhile. `ledger`'s calm job used up to 6% more CPU time than its others, so its percentages are probably low.

### Against `08b52fe`

The two builds ran in turn, with equal digests. The new one is `06d7c4d`, and for `encoder` `6fd06d7`.

| Job | Seconds before | Now | CPU seconds before | Now | Replication before | Now |
|---|---|---|---|---|---|---|
| `ledger` | 94.1 | 78.3 | 2,278 | 1,836 | 1.76 | 1.47 |
| `encoder` | 74.7 | 61.4 | 1,754 | 1,411 | 1.74 | 1.59 |
| `cards`, seed 4303 | 18.7, 13.1 | 18.3, 13.0 | 237, 246 | 248, 243 | 0.81 | 0.80 |
| `ledger` at 4M in one process, seed 4302 | 5.23, 5.13, 5.17 | 5.11, 5.30, 5.43 | 116, 117, 116 | 110, 112, 116 | | |

The last row's median is 2.6% slower, with 3% less CPU time. Its ranges overlap.

## A rack of 20 at the full load, simulated

The replay of `1200m-400-machines-one-lost` ran at `2aac4b7`, with `--rack 20 --shards-across-racks`. The aim of 1.5 holds at these six moments, but from round 3 on the limit on replication does not.

| `--lose` | None | `route` | `search+30` | `match+60` | `refine` | `answer` | `finish` |
|---|---|---|---|---|---|---|---|
| Seconds | 466 | 496 | 523 | 522 | 563 | 607 | 610 |
| Over the calm job | | 1.06 | 1.12 | 1.12 | 1.21 | 1.30 | 1.31 |
| Replication | 1.92 | 1.93 | 1.96 | 1.97 | **2.07** | **2.09** | **2.09** |

## Smaller trials, on four shared cores

Those that failed or were not staged were [run again later](do-the-tests-bite.md#the-trials-of-racks-notice-and-uneven-machines).

| Trial | Outcome |
|---|---|
| A job on 1.5M points is cancelled at 83% of a calm one's CPU time, and run again. | The second run used 10% of that time, and had the same digest. |
| The driver of `knn --ray` is killed at 80% of a job on 4M points. | The second run used 19 CPU seconds, and had the same digest. We kept no figure of the calm run, but an earlier one used 178. |
| A job of 1.1 s with `--priority high` comes during one of 21 s. | It took 1.5 s, and the other 1.06 times its calm time. In a trial with equal priorities, it waited 57 s. |
| Racks are named on six hosts whose data `08b52fe` stored. | Of 25 files, two lay in one rack, and none 10 s after the restart. A job then lost a rack, `run` said so, and the digest was the old one. |
| Bad rack names, and impossible `--copies` or `--racks`. | Each got one line. A refused command can leave a folder `secrets` behind. |
| One node is much smaller than the others; a result's file is lost and made again. | Both passed. |
| Four adjacent hosts of 40 are lost, with no racks named. | The job did not commit under a replication of 2. [Tests with named racks](../designs/racks.md) take this trial's place. |
| Hosts among 40 are drained or given notice. | A drain missed the trial's bound of 0.2% of the CPU time redone, and the trial then ran out of time. [Tests that count tasks](../designs/racks.md) take its place. |
| A job has 2,000 regions. | It did not end in 15 minutes, and we did not look why. `a_cloud_of_more_regions_than_one_diagram_has_parts_fills_them_all` checks that all regions get points. |
| Two hosts of eight run at half speed. | Not staged, since it needs eight cores. The nearest test is the simulation's `a_slow_unhealthy_or_half_connected_node_is_worked_around`, which is less strict. |

**The rerun on Ray that [started afresh](promise-check-with-notice.md)** did not recur. Of 30 more jobs, all 28 whose driver was killed resumed, some with a worker or a node lost too, or with a rival driver.
The other two also started afresh, but because their driver had committed before the trial could kill it. That may be what was seen before. The other candidate remains:
a driver waits only 5 s for Ray to report its predecessor's death. We have no log of the first sighting, so cannot tell which it was.
