# A damaged leader of etcd could outvote the good member

**How it showed.** One member's database was damaged while another host was down. That host came back with an empty disk, and the damaged member,
which was the leader, filled it. The comparison of hashes then found two against one, and set the only good member's data aside.

**Cause.** `cluster/etcd/corruption.py` took the three members for independent witnesses. A snapshot is a copy of the leader's database,
damage included, and no comparison was made while a member was missing.

**Fix.** Any two members that answer are compared. Each host notes, in `agreed.json` beside its data, how far each other member's log had come when the two last agreed.
A member that finds itself alone asks the other two hosts whether a snapshot has filled theirs since. They read that from the write-ahead log, where
a leader's snapshot, unlike a member's own, is ahead of the entry before it. A member that caught up from the log alone is a witness, as the log has checksums.

| The member that is alone | does this |
|---|---|
| has two witnesses against it | It sets its data aside, as before. |
| differs from two that differ too, or of which one was filled | It raises etcd's alarm CORRUPT at the second such comparison. |
| differs from the only other that answers, or cannot ask a host | It logs that, and raises the alarm after two minutes, unless the third has decided by then. |

A comparison follows any change of the members. At first that went by their hosts, so a member that was replaced between two looks, ten seconds apart, was not compared
for two minutes, and the first test below failed now and then. It now goes by their ids.

Under the alarm etcd refuses whatever goes through its log, so nothing is acknowledged, committed or collected, and `status` gives the remedy.
That remedy had a fault of its own: `restore` failed on a database that held this alarm, since it read the revision through the log.

**Test.** In `tests/cluster/etcd/test_etcd_corruption.py`: `test_a_damaged_leader_and_the_member_that_it_fills_do_not_outvote_the_good_one`,
`test_two_members_that_differ_stop_answering_until_the_third_can_decide` and `test_a_member_that_was_filled_is_a_witness_again_once_it_has_agreed`.

**Cost.** Availability. Damage to one member while another is away for minutes, or is filled, now stops the cluster until a person acts. That is so even if the
good member did the filling, since one against one has no verdict. A damaged member still answers until it is found: up to two minutes, and two more while the third is awaited.
If a damaged leader fills both of the others before any comparison, nothing is left to differ. Either way, a job [checks the records against each other](damaged-record-believed.md).
