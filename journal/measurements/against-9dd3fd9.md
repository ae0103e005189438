# Against `9dd3fd9`

There were two aims: `ledger` 20M on 64 regions in 0.8 of the CPU time of `9dd3fd9`, and `cards` 4M in the CPU time of `7134446`. **Both were missed.** At `5478033`,
`ledger` takes 0.90. `cards` takes 1.16 on 32 threads, and 1.05 on four.

The commits were built and run alternately on an otherwise idle virtual machine: 32 cores of an AMD EPYC, with the AVX2 kernel. The data came from an independent generator, with fresh seeds:
80211 for `ledger` 20M, 80212 for `ledger` 24M and 80213 for `cards` 4M. Every run is listed, in order, with no warm-up.

## In one process

    kestrel knn LEDGER OUT --regions 64
    kestrel knn CARDS OUT [--threads 4]

CPU seconds are the whole process's, user and system. Each dataset had one digest in all its runs. The first `ledger` result of `5478033` passed an independent verifier.

| Job | Commit | CPU seconds | Median | Ratio | Seconds | Replication |
|---|---|---|---|---|---|---|
| `ledger` 20M | `9dd3fd9` | 1,615, 1,540, 1,569 | 1,569 | | 74.4, 67.5, 71.2 | 1.806 |
| | `5478033` | 1,462, 1,418, 1,376 | 1,418 | **0.90** | 74.4, 64.6, 65.2 | 1.674 |
| `cards` 4M, 32 threads | `7134446` | 21.5, 22.6, 20.9, 21.8, 22.3, 23.0 | 22.0 | | 1.0 to 1.1 | 0.895 |
| | `5478033` | 26.5, 26.1, 25.0, 24.9, 25.2, 26.1 | 25.7 | **1.16** | 1.3 to 1.4 | 1.057 |
| `cards` 4M, 4 threads | `7134446` | 12.7, 12.5, 12.4 | 12.5 | | 3.3 to 3.4 | 0.895 |
| | `5478033` | 13.5, 12.9, 13.1 | 13.1 | **1.05** | 3.6 to 3.8 | 1.057 |

We had expected about 0.79 on `ledger`, from the 0.82 of [planes-for-groups](../designs/planes-for-groups.md) and the 4% below. But that was one run on a shared Xeon, and the new join had never been timed on an AMD
processor. These runs kept no times by stage, so we do not know whether the processor or the 32 threads explain the difference. Of the 3.6 seconds that `cards` loses on 32 threads, one is system time. The rest
was not profiled.

## The main job on one machine

    bench/main_job.py WORK --data LEDGER_24M --nodes 24 --kill --calm-too --quick --repeats 1 --job-option=--scores

Both commits were driven by the script of `5478033`. `9dd3fd9` ran only in the first of the three turns, for lack of time, so its figures have no range. All eight jobs had 24 regions and one digest,
and passed `kestrel verify --quick`.

| Job | Commit | Seconds | CPU seconds | Busy, % | Straggler ratio | Replication |
|---|---|---|---|---|---|---|
| Undisturbed | `9dd3fd9` | 124.1 | 2,276 | 77 | 1.18 | 1.862 |
| | `5478033` | 108.5, 101.6, 96.5 | 1,944, 1,805, 1,732 | 75, **74**, 75 | 1.22, 1.17, 1.21 | 1.794, 1.793, 1.793 |
| A node killed | `9dd3fd9` | 182.6 | 2,627 | 60 | 1.23 | **2.017** |
| | `5478033` | 116.6, **137.2**, 111.4 | 1,823, 1,703, 1,767 | 65, 52, 66 | 1.19, 1.32, 1.20 | 1.918, 1.901, 1.898 |

The kill added 7%, **35%** and 15% to the run before it. At `9dd3fd9` it added 47%. The slow run used no more CPU time than the others, so it waited for something; we did not find out what.

## The last changes

These were measured on a heavily shared Xeon, with both builds pinned to the same two cores at once. On `ledger` 1.5M in 16 regions they took 36.6 CPU seconds to 35.2, with the same bytes. That is one run,
and it still had the two changes that were dropped.

| Change | What we saw | Kept |
|---|---|---|
| Points go to their regions unpacked, in one process, if the planner can afford the direct exchange | On `cards`, `route` falls from 0.7 to 0.4 µs a point, and replication rises from 0.80 to 1.06. | yes |
| Indexes stay in memory between stages, if all fit twice over | It saves reading them back, 1.3% of `ledger`'s profile. On `cards`, 430 MB of fresh pages cost more than that saved. | only in the sketch exchange |
| The sketches' arithmetic has loops of its own, apart from the bit fields | `complete` falls from about 0.25 to 0.15 µs. Rounding and summing the error in one loop was slower than before. | yes |
| A join's batches are not concatenated, and candidates are tested without branches | About 2% of the profile. | yes |
| `reaches_any` stops at the first cell | No change. | no |
| `Separator::depth` in wide registers | No change. | no |

Outside the search, that profile's largest costs are now page faults (about 5%), the walk that finds the regions a ball may reach (6%), and the entropy code of sketches (4%). The last also runs for the state
between a receiver's passes, which seldom leaves its node.

## Measured again at `5efc536`

The aims for the main job were 75% busy, at most 25% more time with a node killed in round three, and a replication under 2.0. **The first and the last were met on all three datasets. The second was met on
`ledger`, and missed on `encoder` and `habits`.** `cards` still takes more CPU time than at `7134446`.

The machine was again an otherwise idle virtual one, with 32 cores of an AMD EPYC without AVX-512. The seeds were fresh: 91301 for `ledger`, 91302 for `encoder`, 91303 for `habits` and 91304 for `cards`.
Every run is listed, in order, with no warm-up. `9dd3fd9` was not run, so the times cannot be set against those above, which had another seed and another machine.

### The main job

The command is the one above, on 24M points. The datasets took turns, and each turn was an undisturbed job and then one with a kill, on a new cluster. All 18 jobs had 24 regions and passed
`kestrel verify --quick`, and each dataset had one digest.

| Data | Job | Seconds | CPU seconds | Busy, % | Straggler ratio | Replication |
|---|---|---|---|---|---|---|
| `ledger` | Undisturbed | 65.1, 64.3, 59.1 | 1,261, 1,252, 1,141 | 81, 81, 81 | 1.10, 1.11, 1.10 | 1.611, 1.610, 1.798 |
| | A node killed | 77.2, 66.1, 67.2 | 1,338, 1,114, 1,190 | 72, 70, 74 | 1.11, 1.20, 1.08 | 1.798, 1.918, 1.893 |
| `encoder` | Undisturbed | 62.9, 57.7, 58.2 | 1,248, 1,147, 1,162 | 83, 83, 83 | 1.07, 1.07, 1.06 | 1.578, 1.536, 1.686 |
| | A node killed | **94.0**, 71.1, 74.5 | 1,322, 1,216, 1,158 | 59, 72, 65 | 1.45, 1.23, 1.25 | 1.894, 1.872, 1.857 |
| `habits` | Undisturbed | 32.0, 24.6, 27.6 | 598, 454, 520 | 78, 78, 79 | 1.05, 1.07, 1.07 | 1.067, 1.108, 1.101 |
| | A node killed | 44.1, 31.5, 27.9 | 650, 496, 457 | 62, 66, 69 | 1.26, 1.23, 1.21 | 1.462, 1.388, 1.482 |

| Data | The kill added to the run before it, % | Median | Median time over median time | Seconds from the kill to the first `measure` |
|---|---|---|---|---|
| `ledger` | 19, 3, 14 | 14 | 1.05 | 6.9, 5.9, 6.3 |
| `encoder` | **50**, 23, **28** | **28** | 1.28 | **23.7**, 8.3, 12.8 |
| `habits` | **38**, **28**, 1 | **28** | 1.14 | 6.8, 3.1, 2.5 |

The machine's speed drifted: the same undisturbed job on `habits` took from 454 to 598 CPU seconds. The 3% and the 1% flatter us, for those jobs used over a tenth less CPU time than the runs before them,
though they redid work. The last column depends less on the drift. It is the time in which most nodes wait for the lost region.

In the slowest run of `encoder`, the ten `search` tasks that were redone took 10.1 seconds for 9.7 CPU seconds, and the ten of `match` took 10.0 for 9.8: the pace of one node. In the next run the same
stages took 2.8 and 2.1 seconds, for about the same CPU time. We did not find out why the work was shared in one run and not in the other. Nor do we know why the replication of undisturbed jobs on the same data
differs by up to 0.19.

### `cards` 4M in one process

The commits ran alternately, and all twelve runs had one digest. The first run of `7134446` was the machine's first, and 14.5 of its seconds were system time.

| Threads | Commit | CPU seconds | Median | Ratio | Seconds | Replication |
|---|---|---|---|---|---|---|
| 32 | `7134446` | 36.1, 23.7, 24.5 | 24.5 | | 1.8, 1.2, 1.3 | 0.898 |
| | `5efc536` | 29.4, 27.7, 28.2 | 28.2 | **1.15** | 1.7, 1.6, 1.7 | 1.057 |
| 4 | `7134446` | 15.7, 15.0, 13.9 | 15.0 | | 4.3, 4.1, 3.8 | 0.898 |
| | `5efc536` | 15.7, 15.5, 14.8 | 15.5 | 1.03 | 4.4, 4.3, 4.1 | 1.057 |

On four threads the difference is within the range of the runs.

### Inputs that used to be costly

An independent script runs each of eight such inputs beside a near twin that behaves, and gives the worse ratio of two seeds of its own. It fails a case that costs over three times its twin, or that passes
its `--memory` and 128 MiB for the interpreter. None failed. It ran once, with all the cases at the same time on four threads each. It measures costs, and does not check the answers.

| Input | CPU time | Memory | Replication | Peak over what is allowed |
|---|---|---|---|---|
| Small groups | 1.6 | 1.0 | 1.0 | |
| Far outliers | 1.5 | 1.1 | 1.0 | |
| Colliding repeats | 1.1 | 1.0 | 1.0 | 0.7 |
| Wide scales | 1.5 | 1.1 | 1.1 | |
| Binary features | 2.7 | 0.9 | 1.0 | |
| Rare categories | 1.0 | 1.0 | 1.0 | |
| Wide vectors | 1.0 | 0.4 | 1.0 | 0.7 |
| Long lists | 0.6 | 0.1 | 0.1 | 0.7 |
