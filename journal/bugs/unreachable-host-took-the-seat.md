# A control host that nobody could reach unseated every coordinator

**Found by** an independent check of readers beside silent hosts.

**How it showed.** A firewall dropped new connections to one control host of six, which kept its lease. A job with kept columns stayed at 100% until the fault was mended.

**Cause.** The coordinator said that it missed that host. The host reached its own node, thought itself better connected, and took the seat. It was unseated for not answering, and so on every 15 s. A commit beside a silent holder needs a longer turn.

**Fix.** A host does not count its own nodes among those that it reaches and the coordinator does not (`cluster/jobs/reach.py`).

**Test.** `test_a_node_is_no_better_for_reaching_itself` in `tests/cluster/jobs/test_half_connected.py`.

**Cost.** If one link of the coordinator's is dead, only a third control host unseats it.
