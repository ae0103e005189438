# Restores in the same second waited for each other

**Found by** an independent check of restores.

**How it showed.** One `restore` was run on all three members at once. etcd stayed down until someone restored again.

**Cause.** A generation was the time in whole seconds, and no founder yields to an equal one.

**Fix.** Each control host rounds the number up to its own remainder modulo five. A finer clock would have made numbers that an earlier release could never pass.

**Test.** `test_restores_on_three_hosts_at_once_do_not_tie` in `tests/cluster/restore/test_replaced_catalog.py`.

**Cost.** Of two restores within five seconds that know nothing of each other, the earlier may win.
