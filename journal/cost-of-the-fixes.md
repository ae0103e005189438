# What the fixes cost in time

**The question.** Many of [the bugs](README.md#bugs) were mended by reading something again, syncing something more, or keeping more room. What does a night cost now?

**The measurement.** `6ea3dbd` against `4772811`, in turn, three times each, on an otherwise idle machine of 32 cores. The input was 10 million points of `python -m kestrel.datasets.ledger`.
The cluster had 30 nodes of one core and 3 GiB on 6 hosts, with no faults, and the job had `--scores` and the default limit.

| Seconds: median (range) | `6ea3dbd` | `4772811` |
|---|---|---|
| `ingest` | 3.6 (3.5 to 4.9) | 7.2 (6.4 to 7.4) |
| `run` | 47.1 (45.9 to 54.5) | 46.1 (45.2 to 47.0) |
| `verify` | 41.4 (40.4 to 42.0) | 46.8 (44.5 to 46.8) |
| `export` | 5.4 (4.9 to 5.5) | 6.9 (6.3 to 7.2) |
| `outliers`, of the export | 2.2 (1.9 to 2.3) | 2.4 (2.4 to 2.5) |
| `knn`, in one process | 24.9 (24.4 to 26.0) | 25.4 (25.2 to 25.6) |
| All of it, with `up` and `down` | 137 (132 to 148) | 148 (143 to 149) |
| Regions | 30 | 24 |
| Replication | 1.64 to 1.74 | 1.58 |

All twelve results had one digest.

**What it shows.** `ingest` takes twice as long, `verify` an eighth longer and `export` a quarter longer. The job takes no longer, though its plan now has fewer regions, to keep room for a lost host.
The difference was not split among the fixes; the entries of [mapped writes](bug-mapped-write.md) and [damaged results](bug-damaged-result-read.md) describe the added reads.

**What it leaves out.** `4772811` also has the faster search of `04d7567`, which may hide a cost in `run`. Later fixes were not timed, nor was anything with keys, on Ray, or at the full load.
