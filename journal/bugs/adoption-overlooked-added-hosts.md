# Adoption dropped a live batch that lay on added hosts

**Found by.** An independent check of restores.

**How it showed.** The operator's `cluster.toml` was older than two hosts. While they were off, `adopt --all` took the files of their batch
for gone, dropped it, and put an older orphan in its place. By the same rule `discard` could have deleted a result's kept columns.

**Cause.** Only the nodes in the caller's own file could count as down.

**Fix.** Every node that the cluster has had counts, unless it is drained or written off. A holder that the catalog lists always does.

**Test.** `test_files_are_not_taken_for_gone_while_a_node_is_down` in `tests/cluster/restore/test_orphans.py`.

**Cost.** Three more reads of etcd for each batch in an orphan's way.
