# Hosts with notice took the last copies with them

**Found by** an independent check of storage under preemption.

**How it showed.** Hosts logged "has handed over" with most of their notice unused, and acknowledged batches went with their disks. That took a wave of
notices half a second apart, or an election in etcd, or one flipped bit on the other holder.

**Cause.** The node made one pass over one list, and counted any holder that answered a ping. A list of copies accepted a node that had since given notice
and listed its own files. Any error ended the hand-over, and so did the absence of half the hosts.

**Fix.** `repair/last_copies.py` makes passes until a fresh one finds every file read back from a node that stays, and etcd confirms that none of those has notice.
Files that no such node is listed for go first. The hand-over outlasts errors and a lost lease. A list refuses a new holder that has notice or is drained.
Two leads from reading had the same cause: a spare copy was removed, and a drain ended, on the strength of holders that had notice. Both now make the same comparison.

The first fix dropped the ping altogether. An independent check then showed a host spend its notice on reading safe files, while a silent partner still had its lease. A ping now sets the order.

**Test.** `tests/cluster/repair/test_last_copies.py`.

**Cost.** Stopping a host makes others read its files once, and can take all of `notice_seconds` if it holds much or etcd is down. When most hosts are stopped in turn,
their last copies now move to the rest. Listing a copy takes one more read of etcd.
