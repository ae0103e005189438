# `status` named neither a missing third member, nor the way past a dead one

**Found by** a tester who followed the manual as an operator.

**How it showed.** A cluster that grew from two hosts to four kept two members of etcd, looked well, and stopped when one died. In another, a member restarted while a second was dead. The manual said to run the `vouch` that the message gives, and it gave none.

**Cause.** `status` asked for `etcd add` only beside one member. `cold_start` gave the `vouch` only if the silent host was no member.

**Fix.** `status`, `add-host` and the manual ask for the third member. It does not join by itself, since members move only at an operator's command. Two members that wait for the third give the `vouch`.

**Test.** `test_a_cluster_that_has_grown_from_two_hosts_asks_for_a_third_member`, and `test_two_members_that_wait_for_the_third_name_the_vouch_that_lets_them_go_on`.

**Cost.** None. No alert fires for two members.
