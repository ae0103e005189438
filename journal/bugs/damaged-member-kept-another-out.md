# A damaged member kept a third from returning

**How it showed.** `test_a_member_that_cannot_read_the_list_of_members_is_replaced_too` failed once, in a run of CI at `7c70ddf`. Two members were up and had a leader, and one was damaged.
The third host logged "etcd has no quorum" for two minutes. Without its member nothing could decide between the two, and etcd was about to raise the alarm CORRUPT.

**Cause.** Before its member resumes, a host reads the list of members from the others. Its client stays with the first that answers, and that was the damaged one, because the good one had started a moment later.
A record that cannot be read counts as no answer. Commands [ask another member](records-without-checksums.md) then, but this client had been given none to ask.

**Fix.** Every client of several members can ask each of them alone, and does so when a record cannot be read.

**Test.** `test_a_member_returns_although_the_one_that_it_asks_first_cannot_read_the_list_of_members`, in `tests/cluster/etcd/test_etcd_corruption.py`, makes that order certain. It fails without the fix.
The test that showed it is unchanged.

**Cost.** None without damage.
