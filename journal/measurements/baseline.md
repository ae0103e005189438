# The baseline

**The baseline is commit `77ef612`.** A cluster first ran the main job at `b547ed4`, minutes earlier; `77ef612` is the
first commit that also holds the benchmark. (On a fresh machine it needs `apt install libprotobuf-dev` before `make build`.)

    .venv/bin/python bench/main_job.py WORK_DIR --points 50e6 --nodes 32 --kill [--kestrel OTHER/.venv/bin/kestrel]

It starts 32 nodes of one core, ingests, and times `kestrel run` from start to exit. When round three begins it
SIGKILLs one node's process group. It then runs `kestrel verify`: every id once, and 1,000 rows against brute force.
It uses only public commands, so one copy of it times any build.

## Figures

`cards`, 50M points, a seed not used before, k = 20. One otherwise idle AMD EPYC machine with 32 virtual CPUs; all
nodes share its one disk. The two builds ran alternately, each time on a new cluster. Every run has the same digest.

| Build | Submit to commit, s | CPU s | Replication | Straggler ratio | Tasks redone |
|---|---|---|---|---|---|
| `77ef612` | 35.3, 29.0, and 51.3 * | 651, 502 | 1.21, 1.32 | 1.43, 1.45 | 34, 38 |
| `6591efb` | 27.6 †, 21.1, 19.4 | 459, 447, 420 | 1.09, 0.97, 0.98 | 1.10, 1.08, 1.09 | 39, 6, 8 |

\* By the job's own clock. It lost its coordinator by itself, and the benchmark refused the run, since no kill was
seen to land. † This one also lost its coordinator by itself. See "A stalled etcd" in [recovery.md](../designs/recovery.md).

The last run of each, in seconds (`bench/timeline.py`):

| | Round 0 | Route | Home | Support | From the kill to the commit |
|---|---|---|---|---|---|
| `77ef612` | 1.19 | 1.81 | 15.09 | 2.69 | 7.92 |
| `6591efb` | 0.75 | 1.68 | 13.01 | 1.43 | 2.26 |

Two thirds of the job is now the search inside regions, at 6.8 CPU µs a point with every virtual CPU busy. From one
stage's last receipt to the next one's first task takes about 10 ms.

## After the work on scale

The same job and the same kind of machine, with `e9bd263` as the new build. Three sets, each on a new machine with the builds alternating. The first has
one new seed and the others a second. Every run was verified, and each seed has one digest.

| Against | Its seconds | `e9bd263`'s seconds | Its CPU s | `e9bd263`'s CPU s |
|---|---|---|---|---|
| The baseline, `77ef612` | 33.9, 23.6, 27.5 | 20.4, 16.2, not recorded * | 646, 489, 495 | 377, 341 |
| `d70d27a` | 32.0, 21.8, 20.7 | 25.6 *, **41.7**, 22.6 * | 614, 464, 435 | 371, 371, 366 |
| `d70d27a`, with the new cue and a `sync` before each run | 32.7, 22.5, 33.3 | 21.5, 18.6, 22.3 | 652, 463, 484 | 407, 388, 391 |

\* The benchmark refused these, since no kill was seen to land; the times are by the job's own clock. Its cue came by way of etcd, and is now a file too.

Replication is 1.02 to 1.04, against 1.10 to 1.14 for the baseline and 0.95 to 1.03 for `d70d27a`. CPU time fell in every pair. **Wall time did not: the new build lost the second set.** We kept no timelines
of that set, and suspect the one disk that all 32 nodes share: in the third, the wait from the last task to the commit ranged from 0.03 to 6.5 s, and undisturbed jobs in the second took from 13.6 to 28.0 s.

Also in the second set, with the new build:

- **A second night** took 18.5, 18.4 and 13.8 s, after first nights of 20.6, 28.0 and 13.6.
- **One process** of 32 threads used 395 to 438 CPU s for the same points; the cluster's tasks used 366 to 371. That leaves out the stores, which were not measured again.
- **Ingest** of 20M points on 8 nodes took 3.2 to 4.0 s, against 1.1 to 1.6 s for plain synced files: **0.34 to 0.41 of the disk's speed, a miss**. It is no slower than when it reached 0.47; this disk was faster.
  Ingest checks and hashes all its input before it sends a byte. Overlapping the two is the next thing to try, at the price that a retry would no longer send nothing.

On the idle Xeon of 32 virtual CPUs, with the cluster's folder on tmpfs, at `e9bd263`, with new seeds, each pair alternately:

- **The whole cluster against one process**, `cards` 50M, by the machine's own CPU counters, so stores and second copies are included: 418, 351 and 335 CPU s on 32 nodes, against 346, 345 and 358
  for one process of 32 threads. The aim was at most twice. All six have one digest, and the first was verified.
- **Faiss's flat search** on the same 32 workers, `cards` 400,000: 26.7, 29.7 and 30.2 s, against 0.98, 0.75 and 0.66 s, each verified. Faiss had 970 of 1,000 lists right.
- **`--scores`**: 0.94, 0.98 and 0.99 s against 1.32, 0.81 and 0.87 in one process at 4M; 6.2, 6.0 and 6.2 s against 5.6, 5.3 and 5.0 on 32 nodes at 20M. Only the last pair was verified.
