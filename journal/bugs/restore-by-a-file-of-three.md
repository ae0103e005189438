# A catalog that was restored by a file of three hosts answered beside another

**Found by** a reading of [the fix for added hosts](two-catalogs-after-add-host.md).

**How it showed.** Two control hosts had been added since the backup, and were cut off. Until a node had joined, `datasets` exited with 0.

**Cause.** Only a joining node told the catalog of those hosts.

**Fix.** `restore` asks each control host for what its nodes' disks remember, and writes that into the catalog before it starts.

**What did not work.** Answering nothing until a node has joined was rejected. It would hold up every cluster of three, and the first node may have an empty disk.

**Test.** `test_a_restore_by_a_file_of_three_answers_nothing_before_a_node_has_joined` in `tests/cluster/restore/test_grown_cluster.py`.

**Cost.** One more request to each control host.
