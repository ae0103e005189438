# Two catalogs acknowledged after growth, a retirement or an upgrade

**Found by** testers of ba6d3ef2.

**How it showed.** With no false word given, two catalogs each acknowledged a batch that the other lacked:

- Two spares were retired while down, and later restored on, with the members written off. The members returned and waited for nobody.
- Two added hosts became members. The first three were rebuilt, and restored by their old file and an old backup.
- Two members ran 0.5 and were cut off, while a host of 0.4 restored without them.
- Two of three hosts started from old disks, after a restore that had left one of them out.

**Cause.** The hosts that a restore fenced, and those for which old members waited, were different sets, and need not meet.

**Fix.** Both wait for every [seat](../designs/seats.md), and added hosts never make a majority. For the upgrade, [one format runs at a time](../designs/one-format.md).

**Test.** `tests/cluster/restore/test_seats.py`, `test_seats_model.py`, and `test_added_hosts_never_make_a_majority_of_the_members`.

**Cost.** A restore needs a stand-in for each dead control host that is not retired. Only one member can move to an added host.
