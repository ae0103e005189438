# Checks of every promise

These follow [the checks of stopped nights and replication](checks-of-nights-and-replication.md). [The known issues](../../docs/known-issues.md) list what is open.
[The exceptions in the documents](exceptions-in-the-documents.md) and [the planted bugs and restored tests](do-the-tests-bite.md) have their own pages.

## The checks

Each was made by a model that had not written the code, on real processes. None found a wrong list from the search.

| Of | Found | What held |
|---|---|---|
| `01c6a606`: the core, against all promises | A coordinator with a wrong MTU; clients behind a firewall locked out by a rack's loss | 1,725 commands and 111 results under 34 faults. 21 faults within jobs kept replication at 1.90 or less. |
| `01c6a606`: clients, Ray and the night | An unlisted fraud, a job repeated after a blip, 6 hangs and refusals | About 40 jobs on Ray under faults, 30 nights, and 59 reads of tables. |
| `01c6a606`: the operator's tools | A loss, 3 ways for adoption to reorder batches, 4 outages | 203 exports through an upgrade with six partitions, restores and the return of hosts that were written off. |
| The fixes to restores and admission | 5 ways to search wrong points, 2 refusals | Three partitions with a restore on one side: only one side acknowledged. |
| The fixes to feeds, `verify` and Ray | Cards that were listed as decimals, because of a fix | 6 sequences of types, 6 datasets with rejects, and 3 faults on Ray. |

The first check saw 102 promises hold, many on few cases, and 8 broken. It did not reach 10, 16, 17, 46, 49, 57, 58, 66, 72, 102, 114, 117 to 120, 122, 123, 128 or 129. The next two covered 10, 58, 119 and 122.

[Later checks](checks-of-the-final-code.md) took up what these had not run: the fixes to the scheduler, the packing of far rows, the name resolver, the disks' reserve, the choice of etcd's members, the night's late lists, `--where`, `--exclude` and CSV, and the last ones to adoption and to decimals.

**What this teaches.** Most of the wrong answers concern batches without ids, or their order, across a restore. Such a batch has no identity but its contents, so each rule that finds one more repeat refuses some new rows, and each relaxation lets a repeat in.
An earlier release's batches have no place in the order, and each way to infer one has had a counter-example.

## What the fixes cost

`bench/main_job.py --points 30e6 --nodes 30 --racks 6 --kill` ran on an idle machine of 32 cores, three times for each commit in turn. Each run has three jobs, and destroys a rack in each.

| Run | `91b70f1`, seconds | `872cf07e`, seconds |
|---|---|---|
| 1 | 22.1, 14.7, 13.0 | 22.0, 14.7, 14.8 |
| 2 | 15.5, 13.5, 13.7 | 15.0, 14.0, 14.1 |
| 3 | 15.0, 14.5, 14.1 | 17.9, 16.9, 14.9 |

All 18 jobs had 169 regions and the digest `0f6b66f8`, passed `verify`, and had a replication of 0.80 to 1.00. The medians are 14.5 and 14.9 s, which differ by less than the runs do.
The last run waited 85 s for its host's processors, and the others 9 to 33 s. The 13% of the earlier measurement did not repeat, and a slow first job showed on both commits.

## The scripts of the known bugs

On `d2d49a25`, 136 of the 147 scripts ran once, without their controls, and each passed. They include all 24 for losses and all 32 for other promises. The 11 for replication ran later. Ten passed, and one showed [state that was copied past the limit](../bugs/state-was-copied-past-the-limit.md).

## Leads that nobody followed

### Seen once

- One worker that cannot reach S3 seemed to delay a commit by all of `--wait`. Draining every node of a Ray gave a replication of 3.6 and 5.8, under a limit of 10.

### From reading

- The night's notes are never deleted.
- A column that grew from integers to decimals refuses NaN, and a coordinator of `91b70f1` would fail its export. A binary partition of Delta is kept as escaped text.
- An ingest without ids reads its input once more, and adoption reads such batches. Neither was timed.
- Another program can still fill etcd's disk. Under about 3 GB, the reserve may not hold etcd's next log.
- `disk_room.py` overstates the room of an added host of several nodes.
- A rack of two that is lost before the members' pledges is not tested.
- The store's first lookup of a name is outside a call's timeout, for up to 12 s.
