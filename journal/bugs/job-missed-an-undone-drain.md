# A job never heard that a drain was undone

**Found by** an independent check of faults under load.

**How it showed.** A job began while one node of three was drained. The drain was undone and another host died. The job failed, with two sound hosts.

**Cause.** The drained nodes are read once for each turn.

**Fix.** A stalled job ends its turn if such a node is back. Ending it at once would throw away running tasks for no need.

**Test.** `test_a_job_that_needs_a_node_uses_it_once_its_drain_is_undone` in `tests/cluster/repair/test_maintenance.py`.

**Cost.** None.
