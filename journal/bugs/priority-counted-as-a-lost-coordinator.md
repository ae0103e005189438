# Each change of priority counted as a lost coordinator

**Found by** an independent check of stopped jobs, as a lead.

**How it showed.** Sixteen changes of priority during one long task would fail the job.

**Cause.** The change rewrites the job's record, which ends the coordinator's turn. The next turn took the last for one that was lost with no task done.

**Fix.** A coordinator does not count a turn of its own that ended for a new priority.

**Test.** `test_a_change_of_priority_does_not_count_as_a_lost_coordinator` in `tests/cluster/jobs/test_resume.py`.

**Cost.** None.
