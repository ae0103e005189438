# A coordinator went on with the files that another release's tasks had written

**How it showed.** A cluster was stopped with a job running, upgraded from 6ea3dbd, and started. The new coordinator took the old receipts for its own, though the tasks' files have changed.
Jobs that were in `refine` or `scores` failed, blaming a bug or a node's memory. No wrong result was seen, but nothing ruled one out.

**Cause.** The manual asks that no job run during an upgrade, but nothing checked it. The two releases' workers refuse each other's assignments. Receipts did not say which release had written them.

**Fix.** A stored receipt has a `format`. A coordinator that finds one of another format queues the job again, on the same batches and in a new folder.

**Test.** `test_a_job_that_another_release_began_starts_again_in_a_new_folder`. Both directions were also run by hand against 6ea3dbd. That release cannot read the receipts of `route` from this one, and fails the job.
Before `route` it takes over only the plan, whose file has not changed.

**Cost.** Such a job starts from the beginning. What a release without a history had spent is not in its replication.
