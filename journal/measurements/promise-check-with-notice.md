# The promise check, with notice and resumed jobs

**Question.** Since `cd68bf7` jobs resume and have priorities, hosts give notice, nodes answer an analyst's questions, and a region is rebuilt in another order.
Do [the promises](promises-one-by-one.md) hold, and those of [resuming](../../docs/jobs.md#resume-a-stopped-job), [notice](../../docs/hosts.md#preemptible-hosts) and [racks](../../docs/hosts.md#racks-and-copies)?
An independent check ran [the second checker](promise-check-after-one-format.md) on six hosts, on a heavily loaded machine.

## One loss, found by reading, and mended

A host looked for its last copies in the catalog just after SIGTERM, and again only if the set of staying nodes changed. A notice does not change a node's incarnation, so a commit or an acknowledgement that was under way still counted on it.
Two hosts that got notice together could thus leave, as having handed over, with both copies of a file that was confirmed after their look. With a commit held, both copies of several result files went that way.

`f8d1534` has a host look again once every job has released it or ended. An ingest's record now fails if a holder has given notice, and the ingest stores those files elsewhere, for one more read of etcd.
The second look alone would have left a gap for ingests, since no host waits for those. The same condition on a commit would have cost the job a turn.
Both tests in `test_notice.py` failed before the mend. The random runs could not have shown this loss, since they take only one disk at a time.

## Random faults under load

Jobs had up to 200,000 points and random priorities, and four in ten were to be cancelled and run again. Each run ends by destroying a host, or a rack, and reading every result again.

| Commit | Seed | Faults | Jobs, and those resumed | Rows against one region, and brute force | Verdict |
|---|---|---|---|---|---|
| `f43d913` | 201302, three racks | 15, two at a time | 35 and 10 | 4,512,000 and 5,600 | **Failed on replication:** 2.08 and 2.10 |
| `f8d1534` | 202806 | 13, one at a time | 35 and 10 | 4,568,000 and 5,600 | **Failed on replication:** 2.72 |

No row was wrong, and nothing was lost. Eleven faults were notices or drains. Each of the three jobs met two faults, and warned, which is the README's known issue.

## Aimed faults

Seeds 201301, 202403 and 202805 had 54 cases of about 60,000 points. Only the last seed ran at `f8d1534`, and the others up to ten commits before it. Every row, score and kept value equalled that of one region.

| What was done | Cases |
|---|---|
| A job was cancelled. A batch was added, replaced or sent again, or other options were tried and refused. A host was killed, wiped, stopped or had bits flipped, or all lost power. Two cancellations came too late | 14 |
| Five disks of six were filled. One job failed and was resumed, and the others committed | 3 |
| A job of higher priority came, with the same faults | 6 |
| A host was killed or stopped in the exchange of a job with parts. Some rebuilds then met a second loss or a cancellation | 17 |
| Batches shared 55 ids. The job failed and named a true one. With `--on-repeat first` it was cancelled, and a holder of its stand-in was struck | 6 |
| A holder was wiped or paused during `outliers`, `groups`, `explain` and `score` | 8 |

In the last two kinds, all 126 answers equalled those from a local folder, to the byte. Against forecasts under 2, jobs ended at 2.14 after two losses, and at 2.17 and 2.75 after a loss of all power.

The driver of `knn --ray` was killed in 15 jobs, and all ended with the right rows. In seven the vectors, kept values, queries, column, k, metric or scoring were then changed, and none of those resumed.
Of the other eight, all four since `6faee8d` resumed, but only two of four before it. One had lost a node, which that commit would explain.
The other's cause is unknown: on that machine Ray may have taken over 5 s to report the dead driver.

## Not covered

- The leases and patience that apply from 200 hosts on, and a search for repeats that is large enough to go to the workers.
- Three copies; Ray's own notices; the eviction of a suspended job after 12 hours; flipped bits under an analyst's question.
