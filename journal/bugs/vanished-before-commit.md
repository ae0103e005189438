# A job committed files that had vanished since they were confirmed

**How it showed.** A job's folder was removed from its holders, under running nodes, while the coordinator was about to commit. `run` exited with 0, and no disk had the result.
An ingest did the same if its files went less than two seconds before its record.

**Cause.** The commit compares each holder's membership, and that ends only when the whole disk fails or is replaced. Between the confirmations and the commit, the coordinator
builds the report, stores the label, and may wait a minute for hosts. Nobody looked at the files again.

**Fix.** As its last step before the transaction, the coordinator has each holder confirm its files once more, and an ingest has each list them. If one lacks a file, the job is taken up again,
and the ingest sends it again. Only holders that have stayed are asked. The comparisons answer for the others, so the tests and the planted bugs that aim at those comparisons still depend on them alone.
The planted early acknowledgement now also skips the listing, which would otherwise cover for it. The label hides it too: see [promise-check.md](../measurements/promise-check.md).
The promise check deposes a coordinator at `commit.after_last_look`. Held any earlier, one that wakes is ended before it reaches its transaction, and the lease check goes untested.

**Test.** `test_a_job_does_not_commit_files_that_vanished_alone` and `test_an_ingest_does_not_acknowledge_files_that_vanished_a_moment_before`, in `tests/cluster/repair/test_failing_disks.py`.

**Cost.** One more call to each holder. A commit waits for one that is silent, and [does not count it](commit-counted-a-silent-holder.md).
