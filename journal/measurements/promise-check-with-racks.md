# The promise check, with racks and scouts

**Question.** Since `1da1126` there are racks, third copies, added hosts, scouts, remakes, results that are mirrored as they are written, and the night's new commands.
Do [the promises](promises-one-by-one.md), and those of [racks](../../docs/hosts.md#racks-and-copies), still hold? An independent check ran [the second checker](promise-check-after-one-format.md),
with six hosts, the default timings and jobs of up to 400,000 points. The machine was shared, and heavily loaded.

## Runs

Each run ends by destroying a host for good, or with racks a whole rack, and reading every result again. That counts as a fault.
The first was at `9dc857d`, the next two at that commit with the two fixes below, and the last on the day's later code with them.

| Seed | Faults | Jobs | Rows against one region, and brute force | Verdict |
|---|---|---|---|---|
| 165301 | 6 of the usual kinds | 12 | 3,308,000 and 1,920 | passed |
| 165302, three racks | 4 racks destroyed with their disks, and 2 hosts added | 29 | 7,844,000 and 4,640 | passed |
| 165303, three racks and three copies | 3 racks and 2 pairs of hosts destroyed, and 2 hosts added | 33 | 8,920,000 and 5,280 | passed |
| 171404, three racks | 6 of the usual kinds, two at a time | 17 | 3,117,000 and 2,720 | **Failed on replication** |

No row was wrong, and nothing was lost. Every rack held a member of etcd. When a host was added, a giver lost power amid the moves, and then the new host lost its disk.
In the last run one job was cancelled and retried, and ended at 2.50 against a forecast of 1.29. It warned, and that is the README's known issue.

`tests/faults` ran with three copies for the first time. Seeds 6000000102, 6000000103, 6000000106 and 6000000107 passed, with 42 faults and 120 jobs.
For 19 of those faults no failpoint was reached, so they were not aimed.

## Scouts

There were 41 jobs of 60,000 points, in 2 regions of 16 slowed parts. Every row and digest equalled that of one region.

| What was done | Jobs | Replication |
|---|---|---|
| A scout, an owner or the coordinator was killed, paused or cut off: 7 times in `lighten`, 4 in `scout-search`, 7 in `scout-match`, once in `scout-rematch` | 19 | **1 of the 8 with a limit of 2 ended at 2.19.** The others kept their limits of 2, 3 or 100 |
| Light copies or leads were deleted, or had a bit flipped: 60 files | 4 | their limit was 100 |
| No stage was aimed at, or the job did not have it | 18 | under the limit |

In the job that went over, the coordinator also owned a region, and was cut off. Its successor indexed *both* regions again, though the other's owner was sound,
and went on with its own index a second later. That needless index cost about 0.46, and the scouts 0.15. The likely cause is that a takeover waits for only two thirds of the workers.
That is not proved, and not mended.

## Faults found by reading, and mended

Each has a test that failed before its fix, in `test_if_changed.py` or `test_stand_ins.py`.

**`ingest --if-changed` acknowledged points that were not stored.** It compared the files' times with the batch's, and so said "already has" in three wrong cases:

- A file arrived while a feed with a bad row was stored. That ingest exited with 4, but every later one with 0, and no job had the file's points.
- The path led to another feed, which was older than the batch.
- Every copy of a shard was gone. Repeating the ingest is the documented remedy, and it did nothing.

The first guess was that any file that arrives during an ingest is missed. That was wrong: a plain ingest sees it, and adds nothing.
Dating the batch from the start of its ingest would have mended the first case alone. So the batch now records a hash of its files' names, inodes, sizes and times, taken before they are read,
and no two clocks are compared. A feed is skipped only if that hash is the same, and the catalog lists enough live copies. The price is that a batch of `08b52fe` has no hash, so its feed is read each night until it expires.

**`--on-repeat first` failed jobs that should have gone on.** Nothing repairs the shard that stands in for one with repeats, so the loss of both its copies, however far apart, failed the job.
A stalled job now asks for its stand-ins. If one is gone the coordinator ends its turn, and the next turn stores it again.
One dead host of three failed such a job too, since a stand-in needed as many hosts as were listed for its shard, dead ones included. `a63034f`, which keeps stand-ins in two racks, mended that.

## Also tried

A scored result with repeats and a kept column lost a file, and was made again by `run --afresh` while a node crashed at `task.finish.end`, `commit.before` or `commit.after`.
It had the same rows each time, and `verify` passed. `expire` then dropped all its batches under another job, which gave the same rows too.

Three changed tests were read against their earlier forms, and each is as strict:

- `test_a_repeated_run_does_not_vouch_for_a_result_that_is_gone` now expects exit 0, but shows that the result was unreadable before, and is readable after. `test_remake.py` compares the rows, and keeps the case of exit 10.
- `test_nightly.py` keeps every assertion, and adds three nights with planted cards.
- `test_stored_clusters.py` makes the same comparison in one read instead of two, and adds the move into racks.

## Not covered

- Two racks, and two members of etcd lost together; several nodes on a host, but in `tests/faults`; an upgrade under load.
- A fault aimed at a mirror in the middle of an upload, or at the removal of a copy that was handed over. Only chance can have struck those.
- Remakes, repeats, `expire` and `--afresh` beside other clients.
