# A job's record that no member could read had every run wait without a word

**How it showed.** The record of an old job was made unreadable on every member of etcd. The next `run` was accepted, and then neither ended nor said why.
An unreadable record of a dropped batch stopped all collection and repair on the node that purges.

**Cause.** The coordinator and the client each follow the jobs through a mirror, which loaded again for ever and logged that only for debugging. And the purge's error ended each pass of maintenance.

**Fix.** A mirror keeps that error, and logs it as a warning. `run` exits with 7 and names the record. The job stays queued, and starts once the record is mended. Maintenance goes on past the purge.

**Test.** `test_a_run_says_why_it_waits_if_no_member_can_read_the_record_of_another_job` and `test_an_unreadable_dropped_batch_holds_up_no_collection`, in `tests/cluster/etcd/test_one_damaged_member.py`.

**Cost.** None. No job starts while such a record is there, as before.
