# A job that was cancelled just after a restore of the user's own etcd left out a batch

**How it showed.** etcd was restored by its own tools while the hosts were down. A job was submitted, and cancelled since nothing ran it. The hosts were started,
the forgotten batch was adopted, and the job was run again. It committed without that batch, which had been acknowledged before it was submitted.

**Cause.** [When the nodes find out](own-etcd-restored-unnoticed.md), only the jobs that are queued or running lose their pins.

**Fix.** Nothing tells such a pin from one that was in the backup, whose job must keep its batches. So the retry of a job is refused, with exit 4,
if since its pin etcd has been found to be set back and a batch of its dataset has been adopted. The message says to delete the job and run it again.

**Test.** `test_a_job_that_was_cancelled_before_the_nodes_found_out_does_not_leave_out_a_batch` in `tests/cluster/restore/test_own_etcd_restore.py`.

**Cost.** A retry reads two more keys. A job that had failed or been cancelled before the backup is refused in the same way.
