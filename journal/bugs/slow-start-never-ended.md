# On a slow machine, heads of Ray gave way in turn, and `up` gave up

**Found by** tests on an overloaded machine.

**How it showed.** We staged workers that take 55 s to start. Three heads followed each other, and `up` exited with 7 after 140 s. With syncs of two seconds in etcd it did so too.

**Cause.** Every head allowed its workers the same 45 s, and every launcher began again at 30. `up` had one deadline for the whole start.

**Fix.** etcd counts the heads in a row that got no worker, and each doubles both times, up to eight times. The same trial came up under its second head, in 140 s. `up` allows its time for each step, and counts etcd's complaints of slow syncs as steps, for up to a quarter of an hour.

**What did not work.** With syncs of one second the cluster starts, in 143 s. With two, etcd elects no leader until the disk recovers. An election timeout of three seconds gave it one, but no node had joined after two minutes, and every later election would have been slower. So we left that.

**Test.** `test_heads_do_not_give_way_for_ever_to_workers_that_are_only_slow` in `tests/cluster/host/test_supervision.py`. The patience of `up` has none, since it would take over two minutes.

**Cost.** If two heads in a row hang, the second is replaced after 90 s.
