# A deleted job came back when a stuck disk recovered

**Found by** an independent check of faults under load.

**How it showed.** A follower of etcd sat on a submission while its disk was stuck. The client submitted through another member, and the job
committed and was deleted. When the disk recovered, the job was queued again. A later `run` of that id then lacked a batch.

**Cause.** The request was guarded by the job's absence, which holds again after a deletion.

**Fix.** Every deletion writes the key `last-deletion`, and every request that makes a job or a replacement compares its revision.
Cancellations, deletions and retries compare the revision of a record that exists, which never comes back. A lease for each submission
would not have done: a client that is killed leaves its lease alive for a while.

**Test.** `test_a_submission_that_arrives_after_its_repetition_was_deleted_queues_nothing` in `tests/cluster/jobs/test_afresh.py`.

**Cost.** One key, and one more read in each submission. A deletion by a client of `91b70f1` does not write the key.
