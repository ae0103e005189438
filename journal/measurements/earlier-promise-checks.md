# Earlier results of the promise check

[promises-one-by-one](promises-one-by-one.md) has the latest verdicts, and the numbers of the promises.

## Before the faults that showed bugs

**The last of them broke no promise.** It had 44 runs of fresh seeds (731,000,001 and up, in each billion): 28 paced ones at 8946248, and 16 of mixed kinds, two of them large, at 286ab4b.
They had 374 faults, 644 acknowledged batches, 798 jobs, all committed, and 1,623 exports compared whole. Of the faults, 71 struck at the record of the pace, 59 at a `match`
beside a held sender, and 18 silenced open connections; 19 caught nothing at their failpoint. The check of `knn --ray` ran 74 seeds with 133 faults, 35 of them with kept columns.
At 8946248 each of the simulation's four sweeps ran seeds 731,000,000 to 731,001,999: 7,822 jobs committed, none wrongly, and 178 failed explicitly under overlapping faults.
The planted bugs still apply, but were not run again.

At commit 24ca090, no run gave a wrong answer or lost confirmed data. Earlier runs found four bugs, two of
which lost an acknowledged batch: see [bugs.md](../bugs/first-fault-tests.md).

The seeds were fresh, and of all eighteen kinds: 485,000,000, 1,485,000,000 or 2,485,000,000, plus 0, 1000, 2000, 3000, 10,000 or 12,000, plus 1; and
plus 2 for all but 0 and 12,000. They took 18 minutes, 13 runs at a time on 12 cores, which was too many. **Four of the 30 did not pass:**

- In 485,002,001 etcd never had a quorum again. The check itself had destroyed two members' data at once, which Kestrel does not promise
  to survive. That is [mended](promise-check.md), and the seed then passed.
- Three large segmented runs were cut off at the check's limit of 800 s, in their last fault, with no violation so far. Run once more with four cores each, all three passed.

| | One fault at a time | Overlapping | Both |
|---|---|---|---|
| Runs | 12 | 18 | 30 |
| Faults, with the host destroyed at the end of each run | 89 | 180 | 269 |
| Client commands | 2,216 | 2,898 | 5,114 |
| Batches acknowledged | 268 | 352 | 620 |
| Jobs | 272 | 359 | 631 |
| ... cancelled, and run again | 20 | 15 | 35 |
| ... failed for any other reason | 0 | 0 | 0 |
| ... committed | 272 | 351 | 623 |
| ... by the direct exchange (and with tasks redone) | 135 (12) | 158 (24) | 293 (36) |
| ... by the sketch exchange (and with tasks redone) | 124 (17) | 172 (32) | 296 (49) |
| ... with a region's index copied to another node (and with tasks redone) | 47 (3) | 77 (15) | 124 (18) |
| ... passed by `verify` | 41 | 32 | 73 |
| Other jobs, which failed on their repeated id as they must | 1 | 4 | 5 |
| Exports compared whole with brute force | 571 | 680 | 1,251 |

Of the faults that wait at a failpoint, 29 caught nothing there and struck anyway. `price` was not struck, and none of these seeds keeps columns. Nine segmented runs
at f2cdfb0, with 72 faults, struck `limit`, `scan`, the three stages of the id check, `profile`, `price`, `balance` and `shrink`; two of them kept columns, and all passed. Of 8 deposals, 4 got as far as testing the fence.

The check of `knn --ray` ran seeds 601 to 610, 485,001 to 485,010 and 2,485,000,001 to 2,485,000,020, with 72 faults, and broke no promise.

The schedule's [simulation](../designs/scheduling.md) was stopped before the end of seeds 485,000,000 to 485,003,999. It made no wrong commit, but found one bug, in 485,003,469:
a helper was sent a copy after a recovery had used up the room under the limit on replication. That is mended in the one change to Kestrel since 24ca090, after which the simulation's usual seeds and four more runs, two segmented and two parted, passed.

The rest is from commit e9bd263, which had an earlier exchange and no parts. There, 388 seeded runs
with 2,967 faults and 5,905 jobs broke no promise.

On eight separate machines of four nodes each, with the default timings, the clients ran through two series of faults:

| | One at a time, 330 s | Overlapping, 240 s |
|---|---|---|
| Faults | two losses of power, a partition, a one-way one, a paused host, a paused node, a slow disk; an etcd host destroyed | two losses of power, then one of all hosts; two partitions, two pauses, a lossy link, a slow disk; a second host destroyed |
| Client commands; batches acknowledged | 1,484; 167 | 351; 47 |
| Jobs committed; exports compared | 192 of 192; 440 | 37 of 37; 88 |
| Beside them, jobs on the same 4 million points (with tasks redone) | 46 of 46 (2) | 28 of 28 (8) |

The large jobs used the two exchanges in turn, and all had the digest of a first one that passed `kestrel verify`. These faults came by the
clock, not at failpoints, and few jobs had to redo a task. Larger jobs under faults are in [full-load.md](full-load.md).

## From 19c2236 to 4e4b623

**No run gave a wrong answer or lost confirmed data.** They were made at several commits from 19c2236 to e58f452, independently of the work on the code, on a heavily loaded machine.

| Runs | What they had |
|---|---|
| 23 small ones, of `tests/faults` | 192 faults and 664 jobs. Seeds 4,000,000,000 plus 1 to 8, 10, 12, 14, 15 (twice), 16, 100, 102 and 2,001; 4,911,000,002 and 3; 911,002,002; 1,911,012,003; 2,911,001,001; 3,911,000,002. 100 and 102 had only restores under load. |
| 6 large ones, by a second checker that is not part of the project | 128 faults, and 348 jobs of up to 330,000 points, on 5 or 6 hosts with the default timings. |
| 44 lasting faults, by the same | One stuck, stuttering or full disk, cut link, deaf port or paused process, left in place beside seven kinds of command. All 308 commands succeeded. |
| 38 of `knn --ray` | Seeds 3,900,000,001 to 3,900,000,029. |
| One process, and a calm cluster | Hostile inputs, damaged results, ports and credentials. |

**Three of the large runs failed,** all on replication: see promises 42 and 43. Seed 4,000,000,015 passed, but had no etcd for minutes, since the check itself kept a link cut beside a lost disk.
That is mended, and it showed the slow export of 36. With the proof of disks and the refusals after a restore taken out of Kestrel, seeds 4,000,000,005 and 4,000,000,006 fail, as they should;
4,000,000,016 does not.

**Another checker ran it again,** at 7618280, 233b075 and f4e2a66, which have the same code. Again no row was wrong, and nothing was lost.

| Runs | Verdict |
|---|---|
| 5 small ones: seeds 4,922,000,000 plus 1, 4, 8, 10 and 2,014, with 39 faults and 128 jobs | passed |
| Seed 4,922,001,001 | **Failed** on 36 and 20: after a restore, [dropped batches stayed short of copies](../bugs/dropped-batch-short-after-restore.md). So the check never adopted the orphans, and a listing lacked three. That is mended. |
| 3 lasting faults, with 21 commands | passed |
| 2 large ones: 43 faults, 175 jobs and 37 million rows | **Both failed on replication.** In each, a job that was cancelled and retried, and also met faults, ended over 2 and warned: at 2.71 and at 3.17. |
| 5 of `knn --ray`: seeds 3,922,000,001 to 3,922,000,005 | passed |

In the large runs, jobs with `--regions 2` reached 3.23 without a warning. That option [then set the limit aside](../bugs/fixed-regions-had-no-limit.md).

**A third checker ran it at 5bf5ba5,** and aimed by hand at promises that no run had reached. No row was wrong, and nothing was lost.

| Runs | Verdict |
|---|---|
| 18 small ones: seeds 4,933,000,000 plus 1, 2, 10, 11, 24, 1,003, 1,004, 1,026, 2,008, 3,007, 3,016, 4,018, 5,020, 12,005, 12,006, 12,028, 13,012 and 16,014 | passed |
| 4 large ones: 91 faults, 273 jobs and 54 million rows | **Two failed on replication:** 2.74 and 3.59 after several faults, and 2.05 and 2.33 after a cancellation. All four jobs warned. |
| 45 lasting faults, with 315 commands | passed |
| 24 of `knn --ray`: seeds 3,933,000,001 to 6 and 11 to 22 | passed |
| 2 rolling upgrades, 27 runs of the nightly script, and 11 restores aimed at orphans | **Three bugs,** all since mended: see 36 and 59. |

Whoever then tried to break the fixes found more, among them wrong answers from one damaged record in etcd and from an input that changed behind its ETag. [The journal](../bugs/README.md) has each.
Seed 3,955,000,001 failed on `never hangs` on an overloaded machine, [through a fault of the check](../bugs/gate-starved-a-process.md).

**Others ran it as the last fixes were made.** No row was wrong, and nothing was lost.

| Commit | Runs | Verdict |
|---|---|---|
| 69a4d35 | 12 small ones: seeds 4,944,000,000 plus 2, 4, 5, 10, 1,002, 1,005, 2,001, 2,002, 2,004, 3,004, 12,005 and 12,010, with 99 faults and 327 jobs | passed. Seven more were stopped, as the machine was overloaded; they are below |
| | 2 large ones: 44 faults, 89 jobs and 36 million rows | passed |
| | 1 with bits flipped in a running member of etcd: 12 faults and 158 jobs | **Failed** on 33 and 37 |
| | 35 lasting faults, with 245 commands; 8 runs of `knn --ray`, from seeds 3,944,000,001 to 6 | passed |
| 0ef72a6 | Those seven: plus 1, 1,001, 2,003, 2,006, 3,002, 3,005 and 14,002 | Six passed, with 55 faults and 168 jobs. **3,005 ran out of time,** on four cores that two other runs shared |
| | The flipped bits again: 14 faults and 335 jobs; 4 runs of `knn --ray` | passed |
| | 11 lasting faults | **One failed** on 33: [a stuck disk stopped Ray's head](../bugs/stuck-disk-stopped-the-head.md). That is mended |
| e80ecdc | 2 small ones: seeds 4,966,001,001 and 2, with 17 faults and 62 jobs | passed |
| b399c59 | Seed 4,944,003,005 again, with cores of its own: 11 faults and 32 jobs; 9 lasting faults | passed |
| | 1 large one: 29 faults, 66 jobs and 25 million rows | **Failed on replication:** one job of 34 ended at 2.11 after three faults, and warned |
| | Ray's head killed, beside a host with a stuck disk | **Failed** on 36: [that host won the head, and did not start it](../bugs/stuck-host-won-the-head.md). That is mended, and the case then passed |

In these, jobs with `--regions` reached a replication of 4.90 and 9.65 after two faults each, against forecasts of 1.17 and 3.96, without a warning.
After the last change to the engine, a fuzzer compared 590 million rows of 19,666 hostile jobs, and none was wrong.

**Then CI failed once on seed 2002,** at 468f063, and lost committed results: [`status` had trusted the lease of a lost host](../bugs/status-trusted-a-lease.md). Three more checkers ran the check as that was mended.
No row was wrong in their random runs, and none of those lost anything.

| Commit | Runs | Verdict |
|---|---|---|
| 468f063 | 1 large one: 26 faults, 105 jobs and 21 million rows | **Failed on replication:** one job ended at 3.01 after two faults, and warned |
| aadb634 | 1 large one with 21 faults; seeds 4,988,000,000 plus 1, 2 and 2,002; 26 lasting faults; 7 runs of `knn --ray` | passed |
| | Aimed by hand at what `status` tells an operator | **Four bugs:** [a commit counted a silent holder](../bugs/commit-counted-a-silent-holder.md), [an orphan was lost](../bugs/status-vouched-for-orphans.md), and [a reader got no status](../bugs/reader-stopped-at-a-silent-host.md), all mended; and see 39 |
| 16f2b89 | Plus 3 and 2,004; 1 large one with 13 faults | **The large one failed on replication:** one job ended at 2.01 after three faults, and warned |
| 2927c94 | Plus 4; 1 large one with 10 faults | passed |
| 3b578f9 | Plus 11, 12, 2,014 and 2,016; 1 large one with 3 restores | passed |
| | Aimed by hand at the repair of orphans | **Three faults in that fix,** one of which let a job leave out a batch after a second restore. All are mended |
| cad22de | 3 large ones: 23 faults and 54 jobs; seeds 4,988,000,021 and 5,988,000,001; 5 lasting faults; 2 runs of `knn --ray` | passed |
| | Aimed by hand at the vote of etcd's members, and at orphans | A node that came and went put off an orphan's repair, which is mended |
| 24e9289, after the last fix | 2 large ones: 14 faults and 79 jobs; seed 4,988,002,031 | passed. By hand: [an old head of Ray may outlast a restore](../bugs/head-with-the-same-epoch.md), since mended |

The ordinary tests found two more, both mended: [a damaged member kept a third from returning](../bugs/damaged-member-kept-another-out.md),
and [a host followed an old head of Ray](../bugs/head-with-the-same-epoch.md).
Seed 12,002 ran out of time once, at 7c70ddf, [through a fault of the check](../bugs/check-waited-for-strace.md).

**Two more checkers ran it at e217524 and bc007c7.** Reading and aiming found many more bugs than their random runs, as before; [the journal](../bugs/README.md) has each.

| Commit | Runs | Verdict |
|---|---|---|
| e217524 | All 90 lasting faults, on three clusters, with 630 commands; 10 small ones from seed 5,770,000,001, with 96 faults and 270 jobs; 16 runs of `knn --ray` | passed |
| | 3 large ones: 94 faults, 194 jobs and 38 million rows | **Two failed on replication:** 2.12 after two lost hosts, 2.02 and 2.13 after a cut of all power, and 2.97 after a cancellation. All warned. A job with `--regions 2` reached 7.54 in a partition, without a warning |
| bc007c7 | Seeds 5,780,000,000 plus 2,002, 2,015, 2,018 and 3,004; 8 lasting faults | passed. 2,015 came close to the limit of 800 s, on a loaded machine |
| | 2 large ones: 50 faults, 106 jobs and 20 million rows | **One failed on replication:** a job that was cancelled and retried ended at 2.80, and warned |

**Two more ran it at 7cc57c6 and 69b8d2e,** which have the same product code. No row was wrong in their runs, and nothing was lost.

| Commit | Runs | Verdict |
|---|---|---|
| 7cc57c6 | 2 large ones: 51 faults, 105 jobs and 22 million rows; seed 5,790,002,020; 4 runs of `knn --ray`; 30 of the scripts that first showed the known bugs | passed |
| | Aimed by hand at `drain`, `verify` and the forecast | **Three bugs:** a repeated `drain` forgot a bad copy (52), `verify` passed a wrong score if the report had lost its groups or scores (50), and the forecast was far too low with `--parts` (44) |
| 69b8d2e | Seeds 5,800,000,000 plus 1,002, 2,001 and 3,003, with 32 faults and 93 jobs | passed |
| | 3 large ones: 85 faults, 172 jobs and 35 million rows | **One failed on 43:** two jobs ended over 2 after one fault each, and warned. One lost the host of Ray's head, and ended at 2.18. One with `--segments 4 --parts 2` lost touch with a worker, and ended at 2.06. A job with `--regions 2` reached 5.15 after two faults, without a warning |
| | Aimed by hand at those | **Failed on 43:** on six hosts, a job of 1.44 that lost the head's host late in `home` ended at 2.18, twice in two tries, since every worker ends with the head. Another host cost 0.15. A hung worker gave at most 1.83. **Failed on 44:** with no fault and no `--parts`, 3 of 4 jobs with `--regions 2` ended between 3.24 and 3.52, against a forecast of 0.85 |
| | All 109 scripts of the known bugs | None showed its bug, but **four could not be staged.** Three stop at a refusal that their fix added, and pass once they do as it says: [two on appended hosts](../bugs/appended-hosts-and-etcd.md), and [one on cut-off members](../bugs/cut-off-members-acknowledge.md). [One ran out of time](../bugs/pairs-abroad-overran-memory.md) on an overloaded machine, and passed on cores of its own |

**Another ran it at 48bb882,** where a command or a job needs a second member of etcd. No row was wrong, and nothing was lost.

| Commit | Runs | Verdict |
|---|---|---|
| Just before it, by others | Seeds 4,999,000,000 plus 3, 2,004 and 2,010; seeds 771 to 786 of `knn --ray` | passed |
| | 125 fuzzed jobs with keys on a cluster, with 3.6 million rows; 3,662 fuzzed exchanges, with 109 million | no row or key was wrong |
| 48bb882 | 29 lasting faults, with 203 commands. 21 were cut links, closed ports between members, stuck disks and pauses, on the host of etcd's leader, of a follower or of the coordinator | passed. The slowest command took 20 s |
| | 2 large ones: 53 faults, 106 jobs and 22 million rows | **Both failed on replication:** 2.22 and 2.51 after a cut of all power and a second fault, and 3.21 for a job that was cancelled, retried and lost a host. All three warned. Three jobs with `--regions` were planned under 2 and ended at 2.10, 2.23 and 2.73 without a warning, after a cancellation or two lost hosts |
| | All 109 scripts of the known bugs | None showed its bug, but **five could not be staged.** The same three pass once they do as the refusal says. One runs an old release's Python on the current native module, whose reply from etcd has gained a field; it passes with the module of 69b8d2e under the old hosts. [The same one](../bugs/pairs-abroad-overran-memory.md) ran out of time on an overloaded machine, within its memory, and was not run again |
| 4e4b623, by yet another, where tasks also keep their inputs on disk | 3 large ones: 76 faults, 189 jobs and 36 million rows | No row was wrong, but **all three failed on replication,** each for one job that was cancelled late and retried: 2.07, 2.35 and 2.71. All warned |
| | 6 lasting faults of disks, with 42 commands; 12 more that began in the middle of a job | passed, with at most 1.71 |
| | The head's host, lost in `home` | 1.69, where it was 2.18 |
