# `drain` left a node's orphans behind

**How it showed.** After a restore, both holders of an acknowledged batch were drained with exit 0 and retired, and the batch was gone.

**Cause.** `drain` counted only the files that manifests name.

**Fix.** It refuses, before it marks the node and again at its end, while the node has an orphan. A node that is down reports none, so it is
refused while there is any orphan at all, or if it has not been up since the restore and is not written off.

**Test.** `test_a_node_that_holds_an_orphan_is_not_drained`, in `tests/cluster/restore/test_across_a_restore.py`.
