# Hosts with notice left with their last copies during a restore

**Found by** an independent check of the operator's tools.

**How it showed.** Two of five hosts got SIGTERM while `restore` ran. They left after 4.5 s of their 25, having copied nothing. Once their disks were gone, 5 of 340 acknowledged batches were lost.

**Cause.** A node that saw no other member took that for a stop of the whole cluster. But a restore ends every lease, as a long outage of etcd does, and these two had the fewest files and so joined first.

**Fix.** A node that sees no member that stays asks up to 16 of the other hosts' nodes whether they run, the control hosts first. If one does, it waits for that to join, within its notice (`is_alone` in `cluster/repair/notice.py`).
The check of that fix lost a batch in a cold start. A node that had failed once to join left at SIGTERM without trying again. A node with files now tries for all of its notice.
The check after that lost batches in two windows of a few seconds. A supervisor passed SIGTERM to a node that was still loading, and so had no handler; it now waits until the node has noted that it has one. And control hosts whose nodes were still loading seemed to be off; their own port is now asked too.

**What did not work.** We first asked for a page, and one slow answer would have let the node leave. It now only connects, which the other's kernel answers. Always to wait out the notice would make every stop of a cluster take 25 s, against promise 75. The restored catalog's list of unheard nodes would not cover an outage of etcd.

**Test.** `test_a_node_that_is_the_only_member_waits_for_another` and the two tests after it in `tests/cluster/repair/test_last_copies.py`.

**Cost.** The last host to be stopped uses all of its notice if another runs and cannot join, as with a failing disk. So does every host with files, in a cluster whose etcd never started.

**What was left.** A SIGTERM before `kestrel host` had loaded, and a node that had crashed. [One rule](../designs/when-a-host-leaves.md) has since replaced all of these guards.
