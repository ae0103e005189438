# A job that left out repeats lost its work when hosts were away

**Found by** an independent check of the core.

**How it showed.** Two holders of a batch were off for longer than `stall_seconds`, late in a job with `--on-repeat first`, as the nightly script's is. It failed, and its retry started afresh and ended at a replication of 2.41. A plain job kept its work, and ended at 1.27.

**Cause.** Each turn looks for the repeats again. Only failures of the schedule, and one of the commit, kept a job's folder. Any that was raised around them gave it up, whatever its cause.

**Fix.** `Outage` is the one error for a job that fails for want of hosts or room, and the coordinator keeps the folder of a running job that ends with it. The search for repeats, the storing of stand-ins, the copies of kept columns and the wait for a second catalog all raise it. The next check lost both copies of a shard, and the work with them, so a `DataLostError` keeps the folder too.

**Test.** `test_a_job_that_cannot_look_for_repeats_while_hosts_are_away_keeps_its_work` and the next test in `tests/cluster/jobs/test_resume.py`.

**Cost.** Such a job's files stay for up to 12 hours, like any stopped job's.

**What is left.** While that search waits for a host, `kestrel jobs` gives no reason.
