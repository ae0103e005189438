# A restore that was killed left its etcd running

**Found by** reading the code.

**How it showed.** After SIGTERM or SIGKILL, the private server of the draft ran on, and the draft stayed.

**Cause.** Only a `finally` stopped it.

**Fix.** The server runs under a shell that ends it when the command's pipe closes. SIGTERM and SIGHUP unwind `restore`, `backup` and `etcd found`, which then remove their drafts.

**Test.** `test_a_restore_that_is_killed_leaves_no_etcd_and_one_member_is_not_replaced` in `tests/cluster/etcd/test_moving_members.py`.

**Cost.** None. SIGKILL still leaves the draft's folder.
