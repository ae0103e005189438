# A whole job in one process

`kestrel knn` runs the cluster's own tasks, a stage at a time, on one pool. Files between tasks stay in memory
while they fit a quarter of `--memory`, and go to a store's folder after that. They are counted at their stored
size either way. This entry is about what that costs beside the search.

All figures are for `cards` at 4M, k = 20, on a loaded 32-core Xeon VM. Wall times
were taken at real-time priority. The search kept getting faster, so compare figures only within a table.

## Fresh memory is the largest cost that is not search

The kernel's zeroing of new pages was 5 to 13% of the profile, and the system time of this job
ran from 0.8 to 13.6 s. The allocator is mimalloc, which asks for huge pages. We did not time glibc's.

| One thread, 4 regions, two runs | System s | Page faults |
|---|---|---|
| mimalloc, freeing at once | 3.4, 3.0 | 940,000 |
| without huge pages | 1.9, 2.3 | 670,000 |
| its defaults | 1.9, 1.9 | 9,000 |
| **keeping blocks over 32 MiB for reuse too** | **1.1, 1.4** | 11,000 |
| and keeping them five times as long (7% more memory) | 1.1, 1.0 | 4,000 |

## One region, or several?

We first took the fewest regions that fit memory, since boundaries can only add work. Then we made that case
cheap: its points are not packed, their file is freed once read, and result groups are written while the next
are encoded. With the allocator's setting, that took it from 17.1 to 15.3 CPU seconds and from 2.2 to 1.8 GB.

It was still the wrong guess. A timeline of busy threads showed about 0.4 s of a 1.6 s job in which one thread
wrote the single result file, and more in the top levels of the index. Small regions overlap those steps, and
their searches are cheaper by more than assigning and packing the points costs.

| 16 threads, two runs | Wall s | CPU s | of which routing | home |
|---|---|---|---|---|
| 1 region | 1.34, 1.47 | 14.7, 15.9 | 0.8 | 13.6, 14.7 |
| **16 regions** | **1.10, 1.18** | **13.8, 14.5** | 1.9 | 10.7, 11.3 |

On a connected cloud it is the other way round: `encoder` took 98 CPU seconds in one region and 132 in 16. So
the planner tries regions of 256k points, and keeps them only if it forecasts that their boundaries add under
3% of the work. On `botnoise` the two were within the noise of each other.

With default options, alternating, 1 thread took 16.7, 15.6 and 20.3 s, and 16 threads 1.35, 1.23 and 1.65 s:
12.3 to 12.7 times as fast, start-up included.

## Keeping to `--memory`

At first only tasks and files were budgeted, and 32 threads took 630 MiB when given 256. Each thread holds
about 12 MiB, so that is now set aside, and a small budget gets fewer threads.

| Input | `--memory` | Regions | Peak resident |
|---|---|---|---|
| cards 50M | 2 GiB | 39 | 1.92 GiB (2.33 before) |
| cards 4M | 1 GiB | 7 | 1.20 GiB |
| cards 4M | 256 MiB | 27 | 294 MiB |
| cards 4M | 64 MiB | 99 | 113 MiB |
| encoder 4M | 1 GiB | 9 | 1.02 GiB |
| 6M copies of one vector | 256 MiB | 1 | 271 MiB |
| 200k points of 1,024 dimensions | 512 MiB | 37 | 627 MiB |
| 150k points at k = 1,000 | 512 MiB | 17 | 700 MiB |

[memory](memory.md) has the later work. At the time it was a budget and not a hard limit. The last row is the worst that we found. Freeing memory sooner did not
lower its peak, so the allocator is not the cause.

## OUT is renamed, and not synced

The folder is built under a hidden, locked name, so no end of the process leaves a partial OUT, and the next run
clears what a killed one left. Syncing 450 MB would take this machine's disk longer than the job, and the result
can be computed again, so that is left to `--fsync`.

## Can the tests fail?

`tests/local/test_exact.py` compares every row with `kestrel/verify/brute_force.py`. We broke the engine on purpose, and
ran the 21 tests over shapes of data that it then had.

| Change | Failed |
|---|---|
| The search's margin for rounding set to 0 (`Frame::margin`) | 17 |
| `>` made `>=` where a query's limit cuts its list (`query/settle.rs`) | 8, such as the lattices |
| The slack of the bounds between regions set to 0 (`diagram::slack`, `CONTRACT_SLACK`) | 0 |
| `>` made `>=` where those bounds prune, with their slack in place | 0 |

The third is a blind spot. It seems to need a point within rounding of a wall, and the planner puts walls where
points are few; a shape added for it, `knots`, did not find it in 300 examples. Two tests of `crates/plan`
do fail without that slack. The fourth should change no answer, as a bound with slack is never attained.
