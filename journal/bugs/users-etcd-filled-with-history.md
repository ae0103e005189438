# The user's etcd filled with history

**Found by** an independent check of the operator's tools.

**How it showed.** With etcd's default settings, its database grew every night until the alarm NOSPACE stopped the cluster.

**Cause.** Only the etcd that Kestrel starts was compacted.

**Fix.** Each control host watches the size of the user's etcd, and compacts it once half the room is gone.

**What did not work.** We weighed compacting every ten minutes, as Kestrel's own etcd does. Compaction drops every program's history, so that would overrule an owner who keeps more on purpose.

**Test.** `test_the_history_is_dropped_once_it_has_taken_half_the_room` in `tests/cluster/etcd/test_users_etcd.py`.

**Cost.** Five requests for etcd's status every two seconds.
