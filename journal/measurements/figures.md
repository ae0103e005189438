# Figures on 32 nodes

Hard data, a huge bot, a second night, and Faiss. [bench/README.md](../../bench/README.md) has the commands.

**Read the times with care.** All runs were on one Intel Xeon machine of 32 virtual CPUs and 125 GB, as 32 nodes of one
core and 4 GiB, with the cluster's folder on tmpfs, so no fsync cost anything. Other work shared the machine throughout.
*Load* is the one-minute load average as the job began, which includes up to 32 of the benchmark's own. Each figure is
**one run**, and all runs that gave a report are shown. Replication, memory and CPU time travel better than wall time;
[baseline.md](baseline.md) has times from an idle machine. Every run passed `kestrel verify`, and the runs of one dataset
share a digest. The datasets are the ones used during development, so the forecasts are not a blind test.

## Default options, and no limit

`bench/hard_data.py`. The aims: replication under 2 by default, a forecast within 15%, and a straggler ratio of at most
1.3 on `cards`, on `botnoise`, and on `encoder` with no limit.

| Data | Limit | Regions | Replication | Forecast | Seconds | CPU s | Straggler | Largest worker | Load | Commit |
|---|---|---|---|---|---|---|---|---|---|---|
| cards 50M | 2 | 164 | **0.94** | 0.90 | 24.3 | 263 | 1.11 | 0.84 GiB | 88 | `fb82650` |
| cards 50M, again | 2 | 164 | **0.91** | 0.90 | 16.2 | 284 | 1.21 | 0.95 GiB | 29 | `fb82650` |
| botnoise 50M | 2 | 176 | **1.47** | 1.46 | 43.2 | 680 | 1.10 | 1.05 GiB | 54 | `fb82650` |
| encoder 20M | 2 | 10 | **1.84** | 1.78 | 158 | 1,116 | 4.00 | 1.80 GiB | 65 | `42bda36` |
| encoder 20M | none | 63 | 3.06 | 2.99 | 62.6 | 1,037 | **1.46, a miss** | 1.37 GiB | 38 | `42bda36` |
| fashion 20M | 2 | 25 | **1.88** | 1.86 | 145 | 1,791 | 2.07 | 1.16 GiB | 38 | `42bda36` |
| fashion 20M | none | 95 | 4.47 * | 2.95 | 144 * | 1,664 | 1.41 | 1.12 GiB | 35, then 90 | `42bda36` |

\* A node was taken for dead in round four; see the next section. `cards` and `botnoise` were not run without the limit, as
the planner's first choice is already under it.

- **The limit makes `encoder` 2.5 times as slow**, because 10 regions leave 22 nodes idle.
- **The miss on `encoder` has a known cause.** The planner treated the last of its bundles as a crumb, whatever its size, so
  one region was double (forecast at 24.9 s, the others at 9 to 14), and was the longest task of `home`, `support` and
  `finish`. Fixed in `fb82650`, but not measured again here. Even by CPU time the busiest node had 1.30 times the mean.
- **On connected data the bottleneck is `support`**: 40 to 50% of all CPU time, as much as `home` or more. Its tasks stay with their
  region's index, and their cost is forecast poorly: on `fashion`, nodes with one region each used from 34 to 115 CPU s.

## An overloaded machine breaks the limit

The first runs had a load of 124 to 254, and the cluster got about a quarter of the cores. No fault was injected.

| Data | Limit | Regions | Replication | Forecast | Seconds | Straggler | What happened | Commit |
|---|---|---|---|---|---|---|---|---|
| encoder 20M | 2 | 12 | **2.12** | 1.90 | 277 | 2.83 | Three starved `home` tasks were started again. | `0587b1d` |
| encoder 20M | none | 63 | 5.30 | 2.99 | 190 | 1.51 | Three nodes were taken for dead, and four given up as slow. | `0587b1d` |
| fashion 20M | 2 | 25 | **2.35** | 1.86 | 273 | 1.98 | One was taken for dead, and one given up. | `3a5cb75` |

We expected load to spoil only the times. But replication counts retries, and a plan at 1.9 has no room for them.

1. With 12 regions, each restart of `home` costs 0.07. In two of those three the first attempt won anyway. Since `ab95950` a
   starved region starts again early only if the limit leaves room; a task that is late is still raced.
2. **A real or supposed loss of a node still takes such a job over the limit.** We chose to finish.
3. On connected data, scratch passes 9 times the input, so routed points are deleted once they have been read. Losing any
   node after that means routing *every* shard again, which adds 0.85. Routing only the lost regions' points would avoid
   most of it, and is not built. Late in a job a store that is silent for 0.4 s counts as lost, which is probably what a
   starved node was; we did not keep the logs that would prove it.

## A bot of 36M points among 50M

`bench/big_bot.py` replaces 72% of `cards`. The aim is at most 1.5 times the time of `cards`. One cluster, `fb82650`:

| Data | Seconds | CPU s | Against `cards`, by CPU | Replication | Forecast | Straggler | Largest worker | Load |
|---|---|---|---|---|---|---|---|---|
| cards | 24.3 | 263 | | 0.94 | 0.90 | 1.11 | 0.84 GiB | 88 |
| Jitter of 0.001 in 4 dimensions | 21.4 | 332 | 1.26 | 0.92 | 0.84 | 1.08 | 0.98 GiB | 63 |
| One vector | 8.7 | 103 | 0.39 | 0.33 | 0.31 | 1.10 | 0.88 GiB | 53 |

The load fell between those runs, which flatters the bots' wall times; the ratio of CPU times is the one to trust. Against
the later, quieter run of `cards` (16.2 s), jitter's wall time is 1.33 times. Jitter
costs more because regions cut through it: rounds two to four take 112 CPU s, against 14 on `cards`. Earlier, at `3a5cb75`
and a load of 133 to 149, jitter took 62.7 s (346 CPU s, replication 1.02) and the one vector 27.7 s (110 CPU s, 0.34).

## A second night

`bench/second_night.py`, at `fb82650`: 15 batches of `cards`, 46.9M points. Then one batch is dropped and another added,
while the first result stays stored.

| | Seconds | CPU s | Regions | Replication | Straggler | Load |
|---|---|---|---|---|---|---|
| First night | 14.8 | 282 | 161 | 0.94 | 1.23 | 29 |
| Second night | 15.4 | 253 | 161 | 0.92 | 1.36 | 28 |

The second took 4% longer and 10% less CPU time. One pair on a shared machine cannot tell that from no difference, so
"no slower" is likely but not shown. Its straggler ratio is over the aim of 1.3. A job takes nothing from the one
before, so there is no reason for it to be faster either.

## Faiss on the same cluster

`bench/faiss_flat.py`, at `fb82650` with Faiss 1.16.1, on `cards` 750,000 of a fresh seed, at a load of 34 to 54. Faiss ran
inside the cluster's own 32 Ray workers. Each held the whole index and took a share of the queries. Loading was free, and
the lists stayed in memory. The best of five block sizes was used, 13% faster than the default.

| | Seconds | CPU s | Right, of 1,000 lists |
|---|---|---|---|
| Faiss, `IndexFlatL2` | 59.8 | 1,609 | 958 |
| Kestrel, submit to commit | 1.72 | 8 | all |

That is 35 times by the clock and about 200 by CPU time, at a size where most of Kestrel's time is fixed cost. Faiss's
cost grows as the square, so 50M points would take it about 60 hours (an estimate), if each node could hold the 4.8 GB index.
Its wrong lists are presumably the bot's, whose distances are ties or too small for its float32 formula.

Our first attempt would have slandered it: with fewer than 128,000 numbers in a batch of queries, this version skips its
matrix product, and the tuning ran at least three times as slowly. The script now forces the fast path.

## Each core

One process, not 32 nodes: CPU µs a point of the whole `kestrel knn` command, user and system, on a fresh seed (9137). *Old* is
`d70d27a`; *new* has the search of `0d8c366`. They ran alternately, three times each, and all runs are shown. **Every run passed an
independent check**: the shape of every row, and 1,000 rows against brute force. On each machine all runs of a dataset share a digest.
The ratio is the best peer's time over our median. The peers (SciPy, pykdtree, scikit-learn, Faiss) get their index and input for free.

| Machine | Data | Best peer | Old | New | Old ratio | **New ratio** | Aim |
|---|---|---|---|---|---|---|---|
| Xeon, AVX-512 | cards 4M | 75.1 | 2.97, 2.93, 2.74 | 2.60, 2.87, 2.56 | 26 | **29** | 25 |
| | botnoise 4M | 156 | 3.46, 3.29, 3.41 | 3.15, 3.09, 3.06 | 46 | **51** | 25 |
| | encoder 4M | 1,496 | 21.6, 22.4, 22.2 | 12.2, 12.7, 12.7 | 68 | **118** | 60 |
| | fashion 4M | 3,514 | 22.2, 23.0, 21.9 | 13.9, 15.0, 14.0 | 158 | **252** | 60 |
| | noise 1M | 3,160 | 118, 115, 116 | 72.3, 70.3, 70.7 | 27 | **45** | 20 |
| Xeon, AVX2 forced | cards 4M | 75.1 | 4.23, 4.47, 4.21 | 3.61, 3.56, 3.48 | 18 | **21, a miss** | 25 |
| | botnoise 4M | 156 | 5.89, 5.66, 5.61 | 4.33, 4.20, 4.34 | 28 | **36** | 25 |
| | encoder 4M | 1,496 | 53.8, 55.5, 53.0 | 19.4, 20.5, 19.6 | 28 | **77** | 60 |
| | fashion 4M | 3,514 | 58.2, 61.7, 58.6 | 24.9, 25.1, 24.1 | 60 | **141** | 60 |
| | noise 1M | 3,160 | 375, 383, 361 | 135, 136, 138 | 8 | **23** | 20 |
| EPYC, AVX2 only | cards 4M | 79.7 | 4.44, 3.93, 3.81 | 3.17, 3.48, 3.18 | 20 | **25.1; 23 in the worst run** | 25 |
| | botnoise 4M | 204 | 5.82, 5.30, 5.10 | 4.02, 4.16, 3.95 | 38 | **51** | 25 |
| | encoder 4M | 1,663 | 43.7, 44.0, 42.8 | 17.7, 17.9, 19.7 | 38 | **93** | 60 |
| | fashion 4M | 3,585 | 47.4, 47.7, 46.6 | 23.0, 22.4, 23.7 | 76 | **156** | 60 |
| | noise 1M, 2 threads | 3,840 | 314, 319, 306 | 137, 134, 146 | 12 | **28** | 20 |

- The Xeon was shared, with nine of these runs at a time, each pinned. Its peers ran once, and kept AVX-512 where we were held to AVX2.
  The EPYC ran nothing else, five datasets at a time. Its peers ran twice, and the better time is taken.
- Fresh pages can cost these virtual machines far more than their zeroing. Outside this table we saw `cards` take 0.85 µs of system
  time on the Xeon, not 0.2 to 0.4, which takes its ratio under 25.
- The digests of `botnoise` and `encoder` differ between the two machines, for old and new alike. Each machine made its own input, and
  those two go through float32 matrix products, so we presume that the inputs differ. We did not compare them.

**The kernel's limit.** `noise` has 500,000 distinct pairs for each point. The whole command gets through 7.1 a nanosecond with AVX-512,
**45%** of the 15.6 that bare byte products reach on that core in registers (the `speed` example loads its operands, and prints 13.5), and 3.7
with AVX2, **66%** of 5.6. The old search took each pair twice, so by this count it reached 28% and 24%.

**16 threads**, on the EPYC: the wall time of one thread over that of 16, start-up included. The aim is 12.

| cards | botnoise | encoder | fashion | noise (from 2 threads, doubled) |
|---|---|---|---|---|
| **8.9, 11.9, 9.0: a miss** (old: 11.8, 10.1, 10.0) | **9.2, 12.3, 10.7: a miss** | 11.4, 14.1, 12.6 | 12.8, 14.2, 13.1 | 14.7, 15.2, 14.1 |

`cards` now takes 1.2 to 1.4 s on 16 threads, which are busy for only 13 of the 16 on average. They also used 1.09 to 1.47 times the CPU
time of one, so some of that machine's virtual CPUs probably share a core.
