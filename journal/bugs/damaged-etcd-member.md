# A damaged member of etcd was served for ever

**How it showed.** One flipped bit in one member's database renamed a key there. Whoever asked that member did not find it, and nothing
ever noticed.

**Cause.** etcd's database has no checksums, and its comparison of the members is off by default.

**Fix.** Whenever its member has started, and every two minutes, each host has all three members hash their keys as of one revision
(`cluster/etcd/corruption.py`). If the other two agree with each other and not with its own, it sets its data aside, and joins as after the
loss of a disk. etcd's own periodic check is on too, but rare, since its alarm stops the whole cluster for one member's fault. Its check at
the start stays off: that stops whichever member starts last, which may be a good one.

**Test.** `test_a_member_with_a_flipped_bit_is_replaced_from_the_others`, in `tests/cluster/etcd/test_etcd_corruption.py`.

**Cost.** Each member reads its whole database three times in two minutes, and the control hosts need `etcdctl`. A damaged member still
answers until the next comparison. For what happens when fewer than three can vote, see [bug-damaged-leader-outvotes.md](damaged-leader-outvotes.md).
