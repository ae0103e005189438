# A new node could hide a restore of the user's own etcd to before the upgrade

**How it showed.** The user's own etcd was set back to a snapshot from before the upgrade, which lacked a batch. A node with no `last-sealed` file joined first.
The nodes that had one then [noticed nothing](own-etcd-restored-unnoticed.md), so no job would have waited for the holders of that batch.

**Cause.** A node remembered the folder whose `sealed` key was newest. What an earlier release sealed gets that key at the upgrade, in no particular order,
so the folder could be one that the snapshot has too. The first node to join after the restore wrote its key again, and nothing seemed to be forgotten.

**Fix.** A node remembers the folder whose manifest is newest (`storage/witness.py`). If the snapshot lacks any batch, it lacks that manifest, and no node writes the key without it.

**Test.** `test_a_node_that_remembers_nothing_does_not_hide_a_restore_to_before_the_upgrade` in `tests/cluster/restore/test_own_etcd_restore.py`.

**Cost.** Only with the user's own etcd: each node reads the key of each manifest once.
