# `drain` waited for jobs that had nothing to do with the node

**Found by** two testers of `ba6d3ef2`.

**How it showed.** It did not return until every job that had been queued at its start had ended. For a node that was dead, it also waited for the whole of the running job.

**Cause.** It waited for every open folder, and a job's is opened when it is submitted. The schedule releases only a node that is up.

**Fix.** Of the jobs it waits only for the one that is running, and only while the node is a member.

**Test.** `test_a_drain_waits_neither_for_a_queued_job_nor_for_one_that_has_lost_the_node` in `tests/cluster/jobs/test_odd_moments.py`.

**Cost.** A job that is still looking for repeats as the drain begins learns of it only as a notice, so it may start a few tasks on the node.
