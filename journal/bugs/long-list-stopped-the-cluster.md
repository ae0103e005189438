# One long list for `--without` stopped a cluster for good

**Found by** testers of `ba6d3ef2`.

**How it showed.** A job was given 1.5 million hashed cards. From then on no job ran, and `status`, `cancel`, `delete` and `backup` exited with 1. Only a restore ended it.

**Cause.** Three things met. The job's record held the values. A value in etcd was written in any number of parts, but read in one transaction, which takes 128. And one record that could not be read stopped the coordinator's view of all jobs.

**Fix.** Each of the three. The values lie in [a stored file](../designs/stored-lists.md). Parts are read 32 at a time, so a cluster that is stuck recovers once it runs this release, and a value of over 256 MiB is refused before any part is written. The coordinator, a follower and notice pass over a job's record that no member can read, and `delete` removes such a job by its keys.

**Test.** `tests/cluster/jobs/test_stored_lists.py`; the last two tests of `tests/cluster/etcd/test_parts.py`; and `test_a_record_that_no_member_can_read_stops_only_its_own_job_and_can_be_deleted`, which replaces a test that expected the other job to fail. The stored cluster of `ba6d3ef2` has a running job with its list in its record.

**Cost.** `run --without` needs enough hosts for a durable file as it submits, and exits with 7 otherwise. While a record is unreadable, the coordinator polls the others five times a second, and `jobs`, `status`, `expire` and `backup` still exit with 7 and name it.
