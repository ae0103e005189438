# A shorter CI

**The problem.** `.ci/run` took 44 minutes on 32 cores, and every change that lands pays that twice. The aim was 20, with no test dropped, shortened or loosened.
Its steps ran in turn, pytest had eight workers, and one of those ran all twelve fault seeds.

## Where the time goes

We had supposed that the tests mostly wait. They mostly compute. These were measured on a busy machine, so they are high.

| | Core-minutes |
|---|---|
| Installing and building, of which Cargo took 2¼ minutes of wall time | 40 |
| Clippy; building the Rust tests; running them | 3; 23; 41 |
| pytest without the seeds: seven workers kept eight cores over 90% busy for 41 minutes | 280 |

Twenty minutes of 32 cores are 640 core-minutes, so the machine must be kept nearly full, by tests that depend on leases of a few seconds.
No one thing dominates a cluster's test. Of a sample, 18% was the hosts' supervisors, 14% etcd, 11% the nodes, 12% pytest itself, and a quarter the start of Ray's Python processes.
A cluster of three costs 9 CPU seconds to start, and a third of a core while it is idle. We left its polling alone, since those periods are part of its safety.

## What was tried

| Change | By itself |
|---|---|
| 24 workers, and nothing else | **Collapsed.** All started a cluster at once, the load passed 600, the hypervisor took over half of the processor's time, and about 90 tests failed in `up`. Workers now begin 2 s apart. |
| Stop OpenBLAS spinning | `import numpy` took 1.9 CPU seconds on 32 cores, and takes 0.15. Every command that loads NumPy paid it, so users gain too. |
| `make --jobs`, and uv in place of pip | The first test starts after 140 s, where installing and building in turn took 300. The second figure includes system packages and a cold cache of Go's. |
| Local tests and recipes at idle priority | **Failed.** `test_umap` passed its 900 s. Only Cargo, which has no time limit, now runs so. |
| Seeds pinned to four cores each, beside unpinned tests | **Failed.** Twelve seeds on four workers took 1,355 s, over three times as long as they should. They now have eight cores that no other test of pytest's uses, and Cargo takes what they leave. |
| A session for each worker | Linux shares the processor between sessions first. Each cluster has several, and all that `make` started had one, so the tests' own clients starved. Not timed alone. |
| The clusters' folders in memory | **Undone.** See below. |
| Stealing work between workers | Not timed alone. It replaces the sort that put the seeds first. |

## Why `up` sometimes gave up

It had been seen, and never traced. In the run with seven workers, seven tests failed, all because etcd did not answer. The logs of one showed 41 calls of `fdatasync` that took from 1 to 8 s, while other tests and builds wrote to the same disk.
Leases ended, Ray's head changed, and no worker had joined after two minutes. We then put the clusters' folders in memory, and 699 tests ran there with no such failure.
But a second reader pointed out that this takes the latency of fsync out of every fault test, which loosens them. So they are on the disk again. The stalls came with other builds on the machine, and a later trial on the disk had none.

A second cause was seen on three overloaded cores: if no worker starts within 45 s, the head gives way, and the next one begins again. That is not mended.

## A port that was taken

One trial failed because an S3 server could not listen. Tests asked the system for a port, closed it, and passed it to a server, and with more tests at once another took it in between. They now take turns through the ports above the system's own.

## Wrong guesses

- **That the first touch of a fresh machine's memory caused the collapse.** Eight processes touched 3 GB a second with no time stolen. Stolen time came back twice, always with hundreds of runnable threads. We did not find its cause.
- **That `nice` or an idle policy would protect the clusters.** Between sessions they count for nothing.
- **That the command's imports were slow.** `status` takes 0.35 s, spread over a hundred modules.

## The result

`.ci/run` passed in **958 s** from a fresh clone of `3167614`, on 32 Xeon cores. System packages were installed already, and the caches of Cargo's and Go's downloads and of Go's builds were warm, so a bare machine takes longer.

| | Tests | Ended after, s |
|---|---|---|
| Installing and building | | 108 |
| Lakes, Ray and the stores | 578 | 572 |
| Recipes | 4 | 627 |
| In one process | 1,416 | 824 |
| Clusters | 700, and 3 of etcd's upgrades | 883 |
| Rust | | 904 |
| Fault seeds | 12 | 958 |

The recipes were the last thing to share `make`'s session, and took 518 s, so they now have one too. The machine is full from the third minute on: each 32 core-minutes of new tests adds a minute.
