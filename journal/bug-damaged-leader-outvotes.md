# A damaged leader of etcd can outvote the good member (open)

**How it showed.** One member's database was damaged while another host was down. That host came back with an empty disk, and the damaged member,
which was the leader, filled it. The comparison of hashes then found two against one, and set the only good member's data aside.

**Cause.** `cluster/etcd/corruption.py` takes the three members for independent witnesses. A snapshot is a copy of the leader's database,
damage included, and no comparison is made while a member is missing.

**Fix.** None yet. Two members that differ cannot tell which is right. It takes a record of whose snapshot filled whom, so that such a pair
counts once, and then an alarm in place of a verdict. The good data is not deleted: `kestrel restore` takes the `aside-*` folder.

**Test.** `test_a_damaged_leader_and_the_member_that_it_fills_do_not_outvote_the_good_one`, in `tests/cluster/test_etcd_corruption.py`, is expected to fail.
