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
seen to land. † This one also lost its coordinator by itself. See "A stalled etcd" in [recovery.md](recovery.md).

The last run of each, in seconds (`bench/timeline.py`):

| | Round 0 | Route | Home | Support | From the kill to the commit |
|---|---|---|---|---|---|
| `77ef612` | 1.19 | 1.81 | 15.09 | 2.69 | 7.92 |
| `6591efb` | 0.75 | 1.68 | 13.01 | 1.43 | 2.26 |

Two thirds of the job is now the search inside regions, at 6.8 CPU µs a point with every virtual CPU busy. From one
stage's last receipt to the next one's first task takes about 10 ms.
