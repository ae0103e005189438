# Two drains that were both refused stopped every ingest

**How it showed.** On three hosts, two drains at once both said "add a host first". Both nodes stayed marked, so only one host took files.

**Cause.** Each checked that enough hosts would stay, and then marked its node, in two steps. The next check failed, and left the mark.

**Fix.** The mark is written only if no other has been since the check. A drain that is refused later, because a host has gone, takes back a
mark that it alone made.

**Test.** `test_of_two_drains_that_cannot_both_be_only_one_marks_its_node`, in `tests/cluster/restore/test_across_a_restore.py`.
