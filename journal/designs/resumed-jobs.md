# A stopped job resumes, and a higher one goes first

**The problem.** A job that was cancelled or had failed gave its folder up, and its retry began with round 0. That cost the whole job again, and
such jobs ended at a replication of 2.2 to 3.2. Jobs also ran strictly in order, so the night waited for whatever an analyst had started.

## Where the kept work lies

A new coordinator already goes on from receipts and files, and the promise check tests that hard. So the question was how a retry can become a takeover.

| Option | Verdict |
|---|---|
| Close the folder as before, delay its collection, and open it again. | No. Collection is safe only because [a dead folder stays dead](garbage-collection.md): a node may act on what it read long ago. |
| A new folder, into which each node links the old files. | Not built. Files would cross from one spec to another, so each kind would need a proof that it still means the same. A node that is down at that moment loses its share. |
| Name files by their content, and share them among jobs. | Not built. The plan depends on the free disk and the rules on the measured pace, so two jobs share nothing after round 0. |
| **Leave the folder open, and mark it as suspended.** | Chosen. |

The job's record keeps the folder and the spec, with its pace, beside the same pin and options. Nothing moves, so nothing needs comparing but the tasks' format, which a takeover checks anyway.
Anybody may close a marked folder, in a transaction that compares the mark. The coordinator removes the mark in a transaction that finds the folder open. Only one of the two can succeed.
A clock now decides when a folder dies, but not whether deleting it is safe, so a wrong clock costs only work.

**Rules without their pace.** If a record ever lost its pace while the rules' files stayed, lost rules would be made again under another pace, and the two sides of a border could each leave a pair to the other.
Only an etcd that was set back could do that. The schedule now fails a job if it inherits a task that wrote or read the rules, and has no pace.

**Which failures keep their files.** The schedule's failures were one kind, in words. Those that condemn the files are now `Unsound`, and give the folder up, as bad input does.
So does any failure of a resumed run that got no further, so that no folder can fail a job for good. The price is that a retry made before the cause is mended loses the work.

## What the first design missed

- **Cancelled tasks dropped what they had fetched.** A file counts as often as it is read, so a cancellation in `home` would cost most of the points again. Attempts that are stopped with their whole job now keep the inputs that they [already held on disk](../bugs/lost-head-repeated-the-shuffle.md).
- **Four places took an open folder for a running job.** `drain` would have waited for 12 hours, the scrub would have run at a sixteenth of its pace, an orphaned result could not have replaced a cancelled job, and `status` would have missed a dropped batch's files.
- **A job cancelled in its commit has stored its label.** Collection used to remove that within seconds. Kept for hours, it could be adopted after a restore, and a cancelled job would have committed. A node that finds a label in a suspended folder gives the folder up.
- **The folder no longer tells two runs apart,** which `cancel` and `submit` relied on when they asked a second member of etcd. A run is now the folder and the revision that it resumed after.
- **Kept files made the disks look small,** so the night's plan could have been refused, or have copied more, because of an analyst's stopped job. They count as free, and go once the plan is known to need the room.

A node whose disk was short at first closed the whole folder, since deleting only its own files races with a job that resumes and commits them. [That cost too much](../bugs/one-full-disk-discarded-a-job.md).

## Priorities

The coordinator puts the running job back in the queue and marks its folder, in one transaction. To run both jobs at once would waste no task, but each plan assumes all of a node's memory.
To wait for the running tasks would delay the night by the longest, which is minutes at the full load.

## Measured

Four nodes of one core, on a shared machine, with `--scores`. The job was cancelled when the nodes and workers had used 80% of the CPU time of the calm job before it, by the kernel's count.

| Data | Calm: CPU s, replication | Second run: share of calm CPU | Its replication, both runs included |
|---|---|---|---|
| `ledger`, 4 million | 170, 1.13 | 0.27 | 1.13 |
| | 185, 1.22 | 0.08 | 1.16 |
| Connected, 2 million | 100, 1.29 | 0.28 | 1.19 |
| | 103, 1.28 | 0.22 | 1.23 |

The digests were the calm ones. The floor is 0.2, so the 0.08 shows how much CPU time varied on that machine. The reports count 0 to 4 CPU s as redone.
It was not measured on many machines.

On eight nodes, a job of 1.6 s with `--priority high` took 1.8 s in the middle of a job of 25 s, which then ended at its calm replication of 1.26 in 1.28 times its calm time.
With equal priorities it took 24 s. That is meant: to let small jobs pass by their size alone would let any analyst interrupt the night.
`test_higher_jobs_run_at_once_and_the_lower_resumes_before_those_that_came_after_it` holds the order.

**Tests.** `tests/cluster/jobs/test_resume.py`, and the promise check's seeds from 8,000,000,000.
