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

We had expected about 0.79 on `ledger`, from the 0.82 of [planes-for-groups](planes-for-groups.md) and the 4% below. But that was one run on a shared Xeon, and the new join had never been timed on an AMD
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
