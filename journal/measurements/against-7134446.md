# Against commit `7134446`

**On `ledger`, `837c534` is 1.6 times as fast as `7134446`. On `cards` with a node killed it is slower, in every pair.**

One otherwise idle AMD EPYC machine with 32 virtual CPUs. Nodes have one core and 4 GiB each, and share one disk. The two builds ran
alternately, three times each with no warm-up, each time on a new cluster. Every run is listed, in order. k = 20, and the seeds were new:
70311 for `ledger` 24M, 70312 for `cards` 50M and 70313 for `ledger` 20M. The data came from an independent generator, not from `kestrel.datasets.cards`.

    bench/main_job.py WORK --data LEDGER --nodes 24 --repeats 1 --job-option=--regions=24 --job-option=--scores [--kill]
    bench/main_job.py WORK --data CARDS --nodes 32 --repeats 1 --kill

We called the steps of each checkout's own `main_job.py` from a script, so that the two `ledger` jobs shared a cluster and only one result
of each dataset was exported. That one passed an independent verifier (every id once, and 200 rows against brute force), and every other run
of either build had its digest. The scores were not checked, and differ: `7134446` gives the Local Outlier Factor, and `837c534` the combined score.

Seconds run from submit to commit. Busy is the report's CPU seconds over nodes times its seconds. The kill comes in round three.

| Case | Build | Seconds | CPU s | Busy, % | Straggler ratio | Replication |
|---|---|---|---|---|---|---|
| `ledger` 24M, undisturbed | `7134446` | 145.6, 139.9, 135.0 | 1,843, 1,870, 1,726 | 53, 56, 53 | 1.77, 1.68, 1.71 | 2.16, 2.16, 2.16 |
| | `837c534` | 89.6, 84.2, 87.2 | 1,665, 1,601, 1,625 | 78, 79, 78 | 1.15, 1.10, 1.14 | 1.63, 1.76, 1.85 |
| `ledger` 24M, a node killed | `7134446` | 200.6, 176.6, 157.6 | 1,898, 1,979, 1,885 | 39, 47, 50 | 1.73, 1.77, 1.71 | 2.24, 2.23, 2.23 |
| | `837c534` | 95.2, 106.9, 108.6 | 1,564, 1,601, 1,703 | 69, 63, 65 | 1.25, 1.34, 1.29 | **2.10**, 1.93, **2.06** |
| `cards` 50M, a node killed | `7134446` | 31.1, 26.7, 27.8 | 353, 325, 350 | 36, 38, 40 | 1.14, 1.10, 1.11 | 1.07, 1.07, 1.07 |
| | `837c534` | **36.3, 34.4, 32.1** \* | **401, 418, 478** \* | 39, 38, 47 \* | 1.11, 1.12, 1.09 \* | 0.94, 0.94, 0.91 \* |

\* No kill landed in this run: the job committed before the benchmark saw its cue. It is an undisturbed run, and still slower than the older build's with a kill.

- **Most of the gain on `ledger` is balance.** Undisturbed, the median CPU time fell by 12%, and the median wall time by 38%.
  `match` is now half of the CPU time (836 to 848 s), and takes 42 to 44 s of the job.
- **A death added 6%, 27% and 25%** to the undisturbed job before it, against 38%, 26% and 17% for the older build.
  In the two slower runs, the round in which the node died took 21 s, while the lost region's index, search and match were redone in turn.
- **Replication passed 2 in two of three runs with a death.** `--regions` overrides the limit, so these runs do not test it.
- **`cards` took 14 to 37% more CPU time** in each pair. We kept no timelines of it, and do not know the cause.

## One process: not compared

Time ran out after one run of the older build, so `837c534` has no figure here, and `encoder` was not run.
For a later comparison, `kestrel knn LEDGER OUT --regions R` at `7134446`, on 20M points with `OUT` on tmpfs, took 2,292 CPU s (104.9 s) with
64 regions and 1,615 CPU s (52.8 s) with one. The first was verified, and the second had its digest.
