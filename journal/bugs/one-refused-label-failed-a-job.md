# One failed write of its label failed a finished job, and deleted its work

**Found by** a tester of `ba6d3ef2`.

**How it showed.** With three hosts and three copies, one passing EIO at the label failed the job with exit 8, and its folder was given up.

**Cause.** Each host was offered the label once, and the error was not one for which a job's files are kept.

**Fix.** The coordinator tries four times, a second apart, and then fails the job as for an outage, so that it can be resumed.

**Test.** `test_a_job_commits_although_a_disk_that_it_needs_refuses_its_label_once` in `tests/cluster/jobs/test_odd_moments.py`.

**Cost.** None.
