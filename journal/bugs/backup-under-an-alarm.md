# A backup that was taken under an alarm could not be restored

**How it showed.** `backup` exited with 0 under NOSPACE, and `restore` then failed, whatever the quota.

**Cause.** The alarm is in the snapshot, and refused the writes that prepare the new catalog.

**Fix.** If the restored data has an alarm, `restore` drops its history, defragments it and disarms the alarm first.

**Test.** `test_a_backup_that_was_taken_under_an_alarm_can_be_restored`, in `tests/cluster/etcd/test_half_alive.py`.
