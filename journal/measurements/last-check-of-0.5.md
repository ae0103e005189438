# The last check of 0.5

**Question.** Do the promises hold where the sweep, groups, teams and exact answers meet segments, queries, notice, resumed jobs, a new coordinator and restores?
A model that had written none of the code read the newest changes, and adapted [the second checker](promise-check-after-one-format.md), which is not in this repository.

**Answer.** It found nothing. The judge compared 526 jobs whole, among 286 faults. Of those, 153 jobs and 69 faults were on the final code, `b63b8344`.
The jobs were small, and [some crossings never occurred](#not-covered).

## The promises

Each host had its own network namespace and ext4 disk, and all shared five cores. Clients used only the `kestrel` command, and every call was recorded. The numbers are those of [the full list](promises-one-by-one.md).

| Promise | What the record had to show |
|---|---|
| Exact, on any plan (1, 3, 4, 5, 7, 12, 13) | Every row, score and digest equals an undisturbed job's in one region, which was not made to sweep. 160 rows of each job equal a brute force in C. |
| Stored before it commits (23, 24, 74, 109, 110) | Each file of a result is on enough disks and racks. The results can be read after a host is destroyed at the end. |
| All or nothing, and repeatable (22, 25 to 29, 106 to 108) | No sighting of a job contradicts an earlier one, and all exports and shares of an id agree. |
| No point is lost (19 to 21, 39, 55, 124) | Jobs and listings have every acknowledged batch, also after a restore and its adoptions. Once `status` is clear, the disks have every copy of the busiest dataset. |
| Late, but never wrong (31, 33, 36, 37, 41, 75, 76, 105) | Only documented exit codes, no job failed by one fault, a whole cluster within 120 s, and no file left after the deletions. |
| Replication (42, 43, 45) | No job that was planned under 2 ends over it. There were 178, and 86 of them met faults. |
| Questions about a result (14, 15, 51, 90, 95, 99) | `outliers`, `score` and `verify` agree with the export and with brute force. |
| New: `--queries-batch` and `--without` | Exactly the chosen rows have lists, among exactly the others. A query scores its k-distance. |
| New: `kestrel night` | Nights under faults leave the same lists and evidence as undisturbed ones. |
| New: a job that `99d274fb` began | It starts afresh or fails clearly. |

The adapted judge caught all 16 wrong entries that were planted in one record.

## Under load

In a *random* run, feeders, submitters and readers work at once while faults strike. In an *aimed* one, a region's owner is lost late, and a second blow strikes as the region is rebuilt.
That blow kills, pauses, cuts off or gives notice to a builder or the coordinator, spoils a builder's files, cancels or preempts the job, brings the owner back, or restores the catalog.
Failpoints slow the parts and the index, since a small region is otherwise rebuilt before any team is chosen.

| Code | Runs | Faults | Jobs |
|---|---|---|---|
| `e16ab453` | Random: seed 201 in three racks, and 202 on 36 nodes. Aimed: 102 to 105, on 7 to 12 hosts. Upgrades: 301 at once, and 302 a host at a time. | 135 | 194 |
| `f35db59a` | Aimed: 106 on 12 hosts, and 107 with restores on 36 nodes. | 31 | 21 |
| Its Rust, with the Python of `6ccbad04` | Random, with large timings: 203, and 204 with two faults at a time. Aimed at exact answers: 108. | 51 | 158 |
| `b63b8344` | Random in three racks: 1604 with large timings, and 1610 with three copies and two faults at a time. Aimed: 1601, 1602 and 1609. Upgrade: 1603. | 69 | 153 |

In all, 15.7 million rows were compared with one region, and 84,160 with brute force. Each run's faults include the host that is destroyed at its end.

For *large timings*, `cluster.toml` listed 100 hosts, of which seven ran. That gives the unchanged programs the periods and seats of a large cluster.
In those runs, and on 36 nodes, most nodes hear only of their own manifests.

Two hosts in three had `KESTREL_SWEEP=1`, so a task that ran again elsewhere often had to write the same bytes by the other search.
No report says whether a task swept. Profiles showed the sweep in the workers of one such cluster, in the fuzzer, and in the large jobs below.

Three runs raised flags that were the checker's own errors. It dropped datasets that it had never made, and it held an export of queries against the number of points. Run 103 ended before its look for leftover files.

## The crossings that occurred

These count jobs, with those on the final code in brackets. All but the last column come from the jobs' reports.

| | Jobs | New coordinator | Resumed | A host handed over | Restore begun in mid-job |
|---|---|---|---|---|---|
| Groups | 206 (59) | 26 (3) | 41 (14) | 11 (3) | 12 (2) |
| Exact answers | 72 (22) | 8 (1) | 25 (10) | 3 (1) | 5 (1) |
| A team | 60 (12) | 20 (2) | 9 (2) | 7 (2) | 1 (1) |
| A team of 7 to 10 builders | 11 (3) | 5 (1) | 2 (1) | 0 | 0 |
| Segments | 75 (23) | 7 (2) | 13 (4) | 2 (0) | 2 (1) |
| Queries | 99 (26) | 2 (1) | 16 (5) | 0 | 2 (0) |
| `--without` | 88 (21) | 9 (2) | 18 (4) | 2 (0) | 5 (0) |

A team is four or more nodes that built one index at once. In 9 jobs (3), several of its members ran groups of `measure`. Teams met exact answers in 13 (3), and `--without` in 16 (3).
The one job with a team and a restore committed before the restore took effect, and was adopted. Five more restores began while a lost region of one segment was being indexed again.
But those jobs then started afresh, so their reports cannot show whether they had teams.

## Other checks

| What ran | Code | Outcome |
|---|---|---|
| `make faults` with the sweep forced: 11 fresh seeds, of which five were grouped and three queried | Eight on the mixture above, and three on `b63b8344` | All passed. |
| The exchange's fuzzer with the sweep forced, groups and exact answers, mostly with scouts: 515 jobs | `e16ab453`, `c4705c9e`, and 87 jobs on `b63b8344` | None of 15.3 million rows differed from one region's, nor any of 1.4 million from brute force. |
| Two million points in two regions, which sweep unforced with AVX2. An owner was killed, and a team rebuilt its region. | `c4705c9e` and `b63b8344` | Every row equalled `99d274fb`'s. |
| Repeats, keys, null cards, `--without` and `--queries-batch` together, against a plain model: 188 jobs, with no faults | `e16ab453`, `c4705c9e`, and 18 jobs on `b63b8344` | Rows, kept values, outliers and late points all agreed. Two cases ended when the machine ran out of threads, and passed later. |
| Seven nights with frozen cards, twice. Each night had a fault, some clients were killed, and one night's backup was restored. | `e16ab453` and `b63b8344` | The lists and evidence were those of undisturbed nights. Samples of both jobs equalled brute force. |
| Ten jobs that `99d274fb` had begun, each stopped at another stage, in each of three upgrades | `e16ab453` and `b63b8344` | All committed the right rows. In the two upgrades whose logs were read, each started afresh. |

## Not covered

- **Crossings that cannot occur.** A job with segments or queries has no groups and no teams. A job of queries was planned with one segment, even with `--segments`.
- **Crossings that no report showed.** A hand-over on notice in a job of queries, or beside a team of seven or more. A team whose job a restore cut short.
- **Teams under the default limit.** Every team was in a job whose regions were fixed and whose limit was raised. So this says nothing of their replication, nor of the room that they may borrow from a rack's.
- **Size.** No cluster had over 36 workers, so the paths that begin at 64 did not run. No ingest met a spell of lost leases on purpose.
- `knn --ray`, buckets, your own etcd, memory, speed and the promises on security.
