# The closing checks

These follow [the checks of the final code](checks-of-the-final-code.md). [The known issues](../../docs/known-issues.md) list what is open, and each find has its entry among [the bugs](../bugs/README.md).
Of the bugs that those checks left open, these are mended: the named slices, the drained node's room, the drained host's receipts, the slow worker on Ray, the short pause, and the race of two units of time.

## The checks

Each was made by a model that had not written the code, on real processes. None found a wrong list from the search.

| Of | Found | What held |
|---|---|---|
| `69c8ef4d`: the core, against 128 of 129 promises | A wait for a silent host, work that was given up, and a damaged member that stayed | 38 faults, 2,114 commands and 121 jobs. Restores, an upgrade, and Ray with S3. The evidence for about ten promises is thin, and promise 49's sizes were not reached. |
| `69c8ef4d`: clients and the night | 5 ways to a wrong card or list, and a refusal | 70 nights against a model, 94 datasets against brute force, and 833 files beside `91b70f1`. |
| `69c8ef4d`: the operator's tools | A loss under notice, and an outage | 152 ingests and 96 jobs through 3 restores, 2 rollbacks and an upgrade. The playbook, a dead learner and the refusal of `--afresh`. |
| The first fixes | 2 wrong lists, 2 waits and work that was given up | Damaged numbers of the format, and jobs that failed at the gate. |
| The second fixes | A loss under notice, and rows that were passed over | 25 short pauses, 12 races of ingests, and 2 restores across a partition. |
| The third fixes | 2 losses under notice, a wrong card, and 2 stopped nights | Damaged members, mixed types, joined files and replays. |
| `754b6413`: the clients' record, against about 60 promises | A wrong card, and [full disks that pass the limit](../bugs/full-disks-passed-the-limit.md), which is open | Three seeds: 52 faults, 162 jobs and 2,484 commands. 821 more commands while etcd's leader was paused or killed 28 times. Five hand-overs by hosts that were starting. |

The last check had no restore, no upgrade and no Ray of the user's. Fifteen of its jobs ended over 2: eight had no limit, six had `--regions` that were planned above it, and one met the full disks.
**Two changes to the product came after it,** and nobody else has tried them: the fix of its wrong card, a UUID with a remark, and a message for swapped arguments of `verify`.
No check ran the line by which [a new disk learns of a retirement](../bugs/restore-forgot-a-retirement.md), beyond the script that found the bug.

**What this teaches.** [All four losses](../bugs/notice-during-a-restore.md) were one mistake: a host that could not see anyone to hand over to concluded that there was nobody. Each fix closed one state of starting up, and the next check found another. We should have listed those states first.

## Tests that changed

| Test | Change | A second reader's verdict |
|---|---|---|
| `a_later_format_is_refused_by_name_and_left_alone` | Its file has [the key of a later format](../bugs/damage-passed-for-a-later-format.md). | Needed. It asserts the same, of fewer files. |
| `a_strip_keeps_the_points_on_its_edge`, and the nightly script's clock | See [rare failures](rare-failures.md). | Both were wrong, and are as strict. |
| `test_a_host_that_has_handed_over_is_not_missed_by_the_running_job` | It is skipped if every repeated task follows a node that was too slow. | Acceptable, but **looser**. It should still fail if that node is the one that leaves, or was slow long before. |
| The short pause on a real cluster | It runs only with `KESTREL_BY_CHANCE`. A simulation holds the cause. | The simulation is not the same check, so both stay. |

Of the new tests, we did not see these fail without their fix: `verify --here` of groups, and the order of holders. One client for an ingest's check of times has no test.
The 44 new cases on clusters and Ray ran twelve times each beside other work, with no failure.

## The scripts of the known bugs

All 147 passed on `754b6413`, once each and without their controls: 24 for losses, 50 for wrong answers, 30 for stopped nights, 11 for replication and 32 for other promises.

## What all the fixes cost

The method is that of [the earlier timing](checks-of-the-final-code.md#what-all-the-fixes-cost), which also has the costs in bytes and availability.

| Run | `91b70f1`, seconds | `754b6413`, seconds |
|---|---|---|
| 1 | 18.5, 14.2, 13.8 | 21.5, 24.7, 22.1 |
| 2 | 14.6, 13.6, 13.8 | 22.0, 20.7, 20.3 |
| 3 | 15.9, 14.9, 14.0 | 23.7, 26.5, 18.3 |

All 18 jobs had the digest `0f6b66f8`, passed `verify`, and had a replication of 0.80 to 1.03. **The medians are 14.2 and 22.0 s.** The CPU time is the same, so the job waits for longer.
We did not find why. On another machine, six jobs on the same code took 21.6, 14.8, 13.0, 17.5, 14.0 and 11.4 s, and the slow ones were each cluster's first. None had a takeover, or a gap in its timeline.
A wait of five seconds after the loss of etcd's leader was mended on the way, and did not explain it.

## Installing

From a fresh clone of `9e393d23`, `make demo` passed. The wheel, and an install from the clone's git URL, each ran and verified a job outside the checkout, with one digest.

## Leads that nobody followed

Those of the earlier checks stand too.

### Seen

- A rack that takes no connections from outside still unseats a sound coordinator, since its hosts reach each other. Seven such jobs all committed within 31 s.
- Above a header, `No.4711`, `stolen -4711`, `C4711-stolen` and a quoted `"4711 stolen"` pass for titles. In Python, `" C1"` and a file's bytes exclude nothing. `--exclude` takes the hexadecimal `2e25` for a rounded number.
- A feed with amounts in its column of cards is accepted, and its day's list shows them. It looks like amounts that were whole on their first day.
- A day's job that was run by hand before `expire` keeps its 31 days. A manifest whose entries nest a record is refused.
- `--afresh`, refused with 7, deleted a cancelled `ID@again`. `etcd replace` with its hosts swapped exits with 0. Of two restores at once, the loser waits two minutes.
- One of two files of a later format was replaced or removed. Once, a process outlived `kestrel host` by a moment. The same bit flipped on two members outvotes the third.
- In the simulation, a pause and a takeover while regions fetch their points gave 1.76 under a limit of 1.70. Seeds beyond 400 ran in full for one model only.
- `Metrics::spare_bytes` underflows after a takeover, since inherited durable state counts as moved. A debug build panics, and a release build probably makes no spare copies in that turn.
- `verify` refuses an export of `91b70f1` with decimal keys and rejected rows, as that release does.

### From reading

- An adoption, or a client of `91b70f1`, makes no offer, so an ingest without ids can race it.
- If the nightly script dies between ingesting a replay and dropping it, another user's job may read it. Mending a replay's original probably admits the replay.
- `--batch DAY.a --batch '*.us'` seems to skip the check of namesakes.
- Stand-ins are stored again at each takeover. With several buckets, a silent worker that keeps its lease costs the search for repeats 60 s.
- A member of etcd that serves and then dies of damage resets its count of crashes, so only the comparison of hashes replaces it.
- The simulation reports inherited files before nodes are up, and the driver does the reverse. A node that returns just after a takeover's listing is never asked for its files.
- `_go_on_with` does not check the coordinator's release. The playbook runs `add-host` before it refuses another cluster's host. A new host at a retired one's address needs `--name`.
- `test_ray_notice.py` forbids a repeated task, which a starved machine may rightly cause.
