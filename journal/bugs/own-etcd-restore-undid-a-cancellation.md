# A restore of the user's own etcd let a cancelled job commit

**Found by.** An independent check of restores.

**How it showed.** etcd was saved while a job ran. The job was cancelled and its feed dropped. After etcd was restored, the job went on by
itself and committed.

**Cause.** Nodes noticed a restore only if a folder had been sealed since the backup.

**Fix.** Every drop, cancellation, failure and deletion writes the key `last-removal`. Each node keeps its revision on disk, and takes an
earlier one for a restore.

**Test.** `test_a_restore_that_undoes_only_a_cancellation_is_noticed` in `tests/cluster/restore/test_own_etcd_restore.py`.

**Cost.** One more watch for each node, on the user's own etcd only. Removals by a client of an earlier release do not write the key.
