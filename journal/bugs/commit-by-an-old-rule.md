# A job committed with two copies after the cluster had begun to ask for three

**Found by** an independent check of storage.

**How it showed.** `copies` was raised and one host restarted while a job ran. An ingest then stored three copies, and the job committed with two.

**Cause.** The schedule read the rule once for each turn. An ingest likewise kept the files that it had stored under an earlier rule.

**Fix.** The commit checks its files by the present rule, and compares the topology's revision. If it fails, the next turn makes the missing copies. An ingest stores its files again.

**Test.** `test_a_job_and_an_ingest_meet_the_rule_that_holds_when_they_end` in `tests/cluster/repair/test_racks.py`.

**Cost.** Two reads of etcd for each commit.
