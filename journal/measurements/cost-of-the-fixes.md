# What the fixes cost in time

**The question.** Many of [the bugs](../bugs/README.md) were mended by reading something again, syncing something more, or keeping more room. What does a night cost now?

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
The difference was not split among the fixes; the entries of [mapped writes](../bugs/mapped-write.md) and [damaged results](../bugs/damaged-result-read.md) describe the added reads.

**Again, at `93447ac`,** which also checks each block that it reads, and asks the control hosts before it acknowledges. The machine was a faster one, so compare only within a table.

| Seconds: median (range) | `6ea3dbd` | `93447ac` |
|---|---|---|
| `ingest` | 1.7 (1.7 to 2.8) | 3.1 (3.0 to 3.2) |
| `run` | 27.0 (25.4 to 30.3) | 26.6 (25.3 to 27.1) |
| `verify` | 20.6 (20.5 to 20.7) | 21.6 (21.6 to 23.3) |
| `export` | 3.0 (2.8 to 3.3) | 3.7 (3.6 to 3.9) |
| `outliers`, of the export | 1.5 (1.5 to 1.6) | 1.7 (1.7 to 1.7) |
| `knn`, in one process | 14.9 (14.9 to 15.4) | 14.7 (14.6 to 15.4) |
| All of it, with `up` and `down` | 75 (73 to 81) | 78 (76 to 80) |
| Regions | 30 | 24 |
| Replication | 1.64 to 1.68 | 1.53 to 1.59 |

These twelve results also had one digest. The later fixes added no cost that this can show.

**At `7c70ddf`,** which also has checksums on etcd's records, asks two members about each job, and has `status` ask every node.

| Seconds: median (range) | `6ea3dbd` | `7c70ddf` |
|---|---|---|
| `ingest` | 1.8 (1.8 to 3.3) | 4.4 (4.4 to 5.1) |
| `run` | 29.4 (27.8 to 33.8) | 28.9 (28.4 to 29.8) |
| `status` | 0.3 | 0.3 |
| `export` | 3.2 (3.0 to 3.3) | 4.2 (4.1 to 4.3) |
| Replication | 1.64 to 1.71 | 1.58 to 1.59 |

All six results had one digest. `ingest` now takes 2.4 times as long as it did, where it took 1.8 times at `93447ac`. Which fix added that was not found out.

**Then `e217524` against `370e09d`,** which also confirms writes with etcd's other members, asks the hosts before it reads, and has `status` ask each node for its files.

| Seconds: median (range) | `e217524` | `370e09d` |
|---|---|---|
| `ingest` | 5.0 (5.0 to 6.8) | 4.9 (4.8 to 5.2) |
| `ingest` of rows without ids | 5.2 (5.1 to 5.4) | 5.6 (5.4 to 5.8) |
| `run` | 32.1 (31.7 to 34.2) | 31.9 (31.7 to 33.0) |
| `status` | 0.3 | 0.4 |
| `export` | 4.4 | 4.3 (4.3 to 4.7) |
| Replication | 1.57 to 1.58 | 1.58 |

All six results had one digest. Only `status`, and rows without ids, take longer.

**Last, `69b8d2e` against `294e6b0`,** whose tasks also write their large inputs to disk, and whose commands need a second member of etcd.

| Seconds: median (range) | `69b8d2e` | `294e6b0` |
|---|---|---|
| `ingest` | 4.5 (4.4 to 5.7) | 4.3 (4.0 to 5.0) |
| `run` | 28.8 (27.3 to 29.4) | 29.6 (26.8 to 29.7) |
| `export` | 4.2 (3.7 to 4.5) | 4.1 (3.9 to 4.4) |
| Replication | 1.57 to 1.58 | 1.58 |

All six results had one digest, and no difference shows. At this size the extra writes fit in the page cache; at the full load they may not.

**What it leaves out.** The later commits also have the faster search of `04d7567`, which may hide a cost in `run`. Nothing was timed with keys, in a bucket, on Ray, or at the full load.
