# A job that began while no store answered failed with "a bug in the coordinator"

**Found by** a tester of `ba6d3ef2`.

**How it showed.** With every node paused for under its lease, a job failed at once with an `AttributeError`.

**Cause.** With no live node, the job was sized for the coordinator's own, by a record of the wrong type. That fallback had never run.

**Fix.** It is sized for the catalog's members.

**Test.** `test_a_job_can_be_sized_while_no_node_answers` in `tests/cluster/jobs/test_odd_moments.py`.

**Cost.** None.
