# Checks of the final code

The code changed again after these. [The closing checks](closing-checks.md) are later, and say which of the bugs below were mended.
These follow [the checks of every promise](checks-of-every-promise.md). [The known issues](../../docs/known-issues.md) list what is open, and each find has its entry among [the bugs](../bugs/README.md).

## The checks

Each was made by a model that had not written the code, on real processes. None found a wrong list from the search.

| Of | Found | What held |
|---|---|---|
| `99d274fb`: the core, against 87 promises | Two single faults that took a job over its limit; the playbook after a retirement | Three seeds of 600 s: 84 faults, 264 jobs and 4,071 commands. All 1.1M rows of 1,178 jobs with far rows equalled brute force. An upgrade of etcd from 3.4 to 3.7 under faults. |
| `99d274fb`: clients and the night | 9 ways to wrong points or cards, 4 refusals and hangs | 59 nights with 25 kills of the script, and 232 files as people save them. |
| `99d274fb`: the operator's tools | A loss, a wrong order, 3 ways for two catalogs to acknowledge, 2 outages | 142 batches and 83 jobs through 24 restores and an upgrade. |
| The first fixes | 4 wrong answers beside the fixes, and 2 refusals that they caused | Orphans kept their order in 10 restores. Two spares acknowledged nothing in 5. |
| The fixes to scores, types and restores | 2 wrong lists, 3 outages and refusals; 2 of the 5 caused by a fix | The groups of 40 datasets equalled brute force. On `ledger`, rows, scores and digests equal those of `91b70f1`. The widths of 2 groups in 76 differ, as the fix intends. |
| The fixes to the scheduler, full disks and the first night | A wrong list and 2 outages, all caused by fixes | 23 jobs under pauses and takeovers, 19 on full disks, and 144 slices with recurring rows. |
| The fixes to takeovers, full disks, Ray and slices | A wrong list and 5 outages; 4 of the 6 caused by fixes | Five takeovers gave one digest. Five hosts went on without a rack of two in four settings. |
| `cbe61b7f`: the clients' record against the promises | No loss and no wrong answer | 55 faults of nodes and racks, 13 restores, 3,532 commands and 278 jobs, on six hosts in three racks. No job that was planned under a limit of 2 passed it. |

The last check covered 96 promises, many on one case. It had no upgrade, no third copy, no bucket and no Ray of the user's.
**Five small changes came after it.** Drained hosts are neither waited for nor counted as room, each rack is asked for room, an overdue job on Ray gives way, and a change to `--new-since` was undone. A short check of those found four bugs, which are open: [a wrong list](../bugs/new-since-missed-a-slice.md), [a job that is given up](../bugs/one-full-disk-discarded-a-job.md), [receipts that are not waited for](../bugs/takeover-missed-receipts.md) and [a slow worker that is ended](../bugs/jobs-on-ray-waited-for-each-other.md).
Its seed, with three copies, had 12 faults and 40 jobs, and no loss or wrong row. One job ended at 2.24 after two hosts were lost, which broke promise 43.

In the first check's three seeds, 13 jobs ended over 2. All had `--regions`, and all warned. Nine were planned above 2, and two had no room for their fault. The other two could have kept to the limit, and led to [one](../bugs/one-full-disk-discarded-a-job.md) fix [each](../bugs/coordinator-cut-off-from-workers.md). Those seeds were not run again.

**What this teaches.** An argument that a case is unavoidable covers less than it seems to. Of six such arguments about input, three held, and [the others hid five wrong answers](../bugs/four-misread-csv-files.md).
Rules that guess broke most often. The first night's choice of types and the test for rounded cards each needed three more repairs, and each repair's check found the next fault.

## The scripts of the known bugs

All 147 ran once on `cbe61b7f`, without their controls, on a busy machine.

| Scripts for | Pass |
|---|---|
| Losses | 24 of 24 |
| Wrong answers | 50 of 50 |
| Stopped nights | 30 of 30 |
| Replication | 10 of 11 |
| Other promises | 32 of 32 |

`short_pause_pays_for_a_region_twice` did not pass: one of its three jobs ended at 3.35, which [has been mended since](../bugs/rejoined-host-had-its-state-copied.md).
On `ae4bc6b1`, beside the whole suite, 146 passed, that one among them. `many_batches_outgrow_a_commit_on_stock_etcd` ran out of time there, as it had once before at a load of 250.

## What all the fixes cost

**Time.** `bench/main_job.py --points 30e6 --nodes 30 --racks 6 --kill` ran on an idle machine of 32 cores, three times for each commit in turn. Each run has three jobs, and destroys a rack of five hosts in each.

| Run | `91b70f1`, seconds | `cbe61b7f`, seconds |
|---|---|---|
| 1 | 17.6, 15.1, 12.8 | 19.3, 21.3, 15.2 |
| 2 | None | 26.8, 20.7, 15.6 |
| 3 | None | 29.3, 15.6, 21.9 |
| Repeated, 1 | 19.2, 14.9, 14.2 | 19.9, 22.4, 15.6 |
| 2 | 16.5, 14.2, 15.0 | 18.2, 18.6, 22.0 |
| 3 | 22.6, 13.6, 13.4 | 29.8, 24.4, 16.3 |

Two runs of `91b70f1` stopped at their first job, whose report named no fault, so all was repeated. All 30 jobs had the digest `0f6b66f8`, passed `verify`, and had a replication of 0.80 to 1.00.
**The fixes cost this job five seconds:** the repeat's medians are 14.9 and 19.9 s. [An earlier comparison](checks-of-every-promise.md#what-the-fixes-cost) had 14.5 and 14.9, so the cause probably lies after `872cf07e`. We did not find it, nor whether it grows with the job.
The slow jobs were idle for longer. In one run of `cbe61b7f` on another machine, the job whose coordinator was in the lost rack took 22.3 s, and the other two 11.5 and 11.6. We do not know whether takeovers have become slower, or more frequent.
[A later search](../bugs/request-waited-for-a-lost-leader.md#the-search-for-the-five-seconds) on 12 nodes found takeovers no slower. It mended one wait of five seconds, which `91b70f1` has too.

**Bytes.** A plan keeps room for its forecast's error and for a rack, so spoilt data and small clusters may get fewer regions. A ping has 1,600 bytes. A batch without ids has a record that is 380 bytes larger, and 19 more for each file.
A replaced result needs room for both until its commit.

**Availability.** A job without room under its limit waits up to 20 s for a silent host, and gets no helpers. More restores wait for a person's word, and `adopt --all` waits for every node before it takes an earlier release's batches.
Ambiguous input that used to be guessed at is refused: [the changelog](../../CHANGELOG.md) lists it. Each bug's entry has its own cost.

## Installing

From a fresh clone of `cbe61b7f`, `make demo` passed. The wheel, and an install from the clone's git URL, each ran and verified a job outside the checkout, with one digest. The suite opens every fixture.

## Leads that nobody followed

Those of [the earlier checks](checks-of-every-promise.md#leads-that-nobody-followed) stand too. No independent check has covered GCS, Azure, an autoscaler under faults, or the playbook on real machines.

### Seen once

- At a load of 400, `test_a_host_that_has_handed_over_is_not_missed_by_the_running_job` failed: a `route` ran again 3 s after a host had handed over and left. The job committed, and the coordinator had missed no other node. 42 further runs passed. [The likely cause](../bugs/tests-that-depended-on-luck.md) was in the test.
- One lost file of state cost 0.3 to 0.4 of replication, about twice a lost host. One job ended at 2.05 after a pause, a takeover and hung workers.
- With four of five disks full and the fifth host off, a stopped job's files were not given up within 20 s, under load.
- A plan of two regions on spoilt data ended 0.27 over its forecast. One simulated job was projected at 2.05, and so given up on, though it had 1.93 beside its scouts' bytes.
- A `restore` within two seconds of `etcd replace` seated the old member again, in two tries of three. With two paused hosts, a takeover waited twice.
- The planted bug `trusted-silence` was missed by one seed and caught by another. Four planted bugs were not run again.
- After `etcd replace`, a restore that leaves out only the members may still ask for a person's word. The old member's roster is the likely cause.
- Kept decimal(5, 2) and then (4, 3), or uint32 and then a negative int32, are refused, though a wider type holds both. `--exclude` refuses a title that has a card's number in it.

### From reading

- `drift.holds` is not transitive.
- Each ingest without ids reads up to 5 KB of every batch's record, which was not timed at 12,000 batches.
- A first batch whose cards are already rounded is kept as floats. On a first night with two feeds of different types, the later wins.
- A refused note of a removal is lost if the process ends first. An orphan of `91b70f1` from an earlier founding follows the new catalog's first batches.
- With three control hosts of which one is full, `restore` exits with 7 though two voters serve.
- The forecast does not count the members that anchor a group.
- A first attempt that a paused node loses is begun again at once. A receipt whose second copy left its copyset is not waited for.
- Certificates are checked by address, so a reused address may answer for a dead host. `restore` from a member's folder pauses that member, which its supervisor restarts after 10 s.
- Not staged: a discard during notice, the stop of a stalled leader under slow syncs, a restore on etcd 3.6 or later, and a learner that dies by itself.
- `wait_for_disks` still counts drained nodes.
- Jobs on Ray may still wait for each other if the free CPUs are scattered over nodes.
