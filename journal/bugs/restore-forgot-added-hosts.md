# A restore forgot the hosts that were added since its backup

**Found by** an independent check of restores.

**How it showed.** A batch lay on two added hosts, which were off during a restore. Nothing waited for them, and a job committed without its points.

**Cause.** `restore` marked as unheard only the nodes of its own file.

**Fix.** It marks every node of the backup's [topology](../designs/topology.md) too, and each node that joins marks those that it remembers and the catalog lacks.

**Test.** `test_the_old_file_hides_the_added_host_neither_from_status_nor_from_a_restore` in `tests/cluster/restore/test_grown_cluster.py`.

**Cost.** After a restore, a retired host must be written off even if it was taken out of the file.
