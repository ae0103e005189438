# An old `drain --undo` undid a later drain

**Found by** an independent check of stuck disks.

**How it showed.** A follower of etcd sat on the first try of an undo, whose second try succeeded. The nodes were drained again, the disk recovered, and the old deletion landed.
Later batches went to nodes that were then switched off.

**Cause.** A write that may safely be repeated at once may not safely land at any later time. The deletion had no condition.

**Fix.** The undo names the mark's revision. Reading found four more of the kind, which now have conditions that cannot hold again: the mark of a drain, `etcd write-off`,
a node's join, which would have wiped out its notice, and the opening of an upload's folder. `vouch` writes nothing to etcd. A member's note of how far its log has come is written again within seconds.

**Test.** `tests/cluster/etcd/test_late_writes.py` covers the drain and its undo.

**Cost.** One more key, `last-drain`.
