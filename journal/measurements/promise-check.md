# Designing the promise check

[promises-one-by-one](promises-one-by-one.md) says what the check does. This is why, and what went wrong on the way.

**Real disks, not a product switch.** Killing a process loses no unsynced write, so it says nothing of "fsynced". Each
host therefore has ext4 on a loop device, and power loss is the ioctl that filesystem tests use to shut one down without
a flush. In a trial it lost an unsynced file and an unsynced rename, and kept the synced file. Making a disk takes 7 ms. The
same device gives empty, old and full disks for nothing, and treats etcd as it does the store. With `fsync` turned into
a no-op in all of Kestrel's processes, two runs of two failed. One weakness: ext4 has one journal, so etcd's syncs also
save a directory entry that the store forgot to sync. Only the fourth host, which runs no etcd, would show that.

**Small jobs and failpoints, not large jobs and luck.** A job large enough to be hit by a random fault is too large to compare
whole with brute force a thousand times. So jobs are tiny, and a fault catches a process at a failpoint first. The price
is that nothing here depends on size.

**Scripted faults find what random ones do not.** About 200 runs of random faults found one bug. The `amnesia` script needs three
hosts to fail in one order, with a write in between. It was written from one sentence of `docs/operations.md`, lost an
acknowledged batch in its first run, and found a second way to lose one after the fix. The ambush and the deposed coordinator are scripts for the same reason: a second copy that
trails its acknowledgement by a millisecond is never caught by chance.

**No model checker.** Batches and jobs each change state once or twice, so a history can be judged by comparing times, in
a page of rules that name the two commands that disagree. A search for a linearization would prove no more and explain less.

**New seeds for new code, and counts of what they met.** Relays and the direct exchange came after the check. Changing what seeds 1 to 200
draw would have lost the schedules that once found bugs, so the *wide* runs are other seeds. One node's folder is emptied or
put back while its host-mates live, since only then does a relay read a disk that its owner has not reconciled. A planted bug shows that
these faults reach relays: it was caught in 3 of 4 runs on one commit, once as wrong rows, and in 2 of 4 on a later one.

**Segments, and a job that must fail.** Seeds from two billion on give every region segments, and aim at the stages that choose the rules, at `shrink`, and at `verify`'s join.
The id check became three stages that no result depends on, so a scheduler that forgot one would commit right rows for a wrong input. Only a
job with a repeated id can show that, so these runs have one. At 24ca090, 30 runs with 269 faults and 631 jobs gave no wrong answer and lost
nothing; four did not pass for the check's own reasons, which [the earlier results](earlier-promise-checks.md) give with the counts.

**Faults that kill nothing.** Every fault of a disk used to come with a reboot, and the clients waited during a restore. So the check could not see
[a dead disk that still counted](../bugs/dead-disk-counted.md), nor [a job that ran before the orphans were adopted](../bugs/jobs-before-the-catalog-is-whole.md).
Seeds from four billion on have both. A copy that is counted wrongly shows only if it is needed, so one fault takes `status` at its word and destroys a second host's files.
Amid a restore the checker excuses what the catalog denies, and nothing that it affirms.
At first it set listings aside whole. Now one may lack a batch, but what it shows binds like any other: once each, neither dropped nor unsent, and there from then on.

**A copy that ends in time by luck.** The ambush holds up syncs, and an ingest now stores a label on the nodes of its shards. That waits behind a second copy that the ingest itself
did not wait for, so the ambush missed that bug. For a while the planted bug was eased instead, by starting its copy a minute late. Now it starts at once, and is planted twice:
without the label, for that ambush, and with it. Seeds from five billion on catch the second by making reads slow, which holds up the copy and not the label.

Small jobs never reach the search's planes. So 207 jobs of 50,000 to 160,000 points in 10 to 33 dimensions, with ties, repeats and extreme scales, were run at 24ca090
in random layouts on all three kernels. Each had the digest that 9dd3fd9 gives with one region.

## Wrong guesses

- *Choosing the victim first keeps losses to one host.* In seed 485,002,001 an `old disk` chose its host and then waited for it. Meanwhile
  `amnesia` saw the cluster whole, and spoiled another. Two members of etcd lost their data, and it rightly never served again, though it said only that it
  waited for an election. The choice is now made again once the host is held.
- *More runs at a time check more.* With 13 on 12 cores, three large runs reached the limit of 800 s.

- *A check that passes has covered the code.* Jobs with fixed regions and the default limit always take the frugal exchange, and those were the check's
  jobs with many regions, while the largest real jobs had moved to the direct one. Half now have no limit, and the summary counts the jobs of each exchange.
- *libfaketime will do for clocks.* Debian's 0.9.10, told to leave monotonic time alone, makes Python's `time.sleep` fail with
  `EINVAL`, and no cluster started. `clock.c` moves only the time of day.
- *A hang is Kestrel's.* The first was ours (seed 7, at a commit since rebased): one fault held a commit at its failpoint while it waited for a host
  that a second fault had, which waited for that commit. A hold now ends after 5 s, and the fault is not counted in its phase.
- *Overlapping faults can start on a timer.* They queued behind one another, and 50 of 200 struck with nothing held.
  With the gap timed from the previous blow it was 64 of 781.
- *Removing the lease check plants a bug.* It did not: three deposed coordinators of three were still stopped, and the logs of two
  show the commit refused. A successor rewrites the job's record, and the commit checks that as well. The patch removes both.
- *Lost data will be reported as lost.* With the early acknowledgement planted, all four runs failed, but only as a cluster that never
  recovered. The checker now also reads which files `status` says that no node has.
