# After a restore of the user's own etcd, a job left out an acknowledged batch

**How it showed.** etcd was restored by its own tools, and the hosts were started one by one. A job committed before the holders of a newer
batch were up, and lacked its points. With hosts that ran through the restore it did so too: their leases were in the snapshot, and their
watches waited for revisions to come, so they never reported an orphan.

**Cause.** Only `kestrel restore` marked the nodes as unheard. Nobody tells Kestrel of the other kind.

**Fix.** Each node keeps on its disk, in `last-sealed`, the name of the folder that it last saw sealed, wherever that lies
(`storage/witness.py`). A catalog that only moves forward says for ever that the folder is sealed or discarded. A node asks before it joins
and while it runs, and a coordinator asks before it commits. Comparing revisions would not do: they soon catch up, and etcd's tools can raise them.

The first node to find the folder forgotten writes a new *era* into `set-back`. Then it, and any node that comes meanwhile, does what
`kestrel restore` does: marks every node as unheard, fails the running jobs, and ends every lease. Those jobs lose their pins as well, since they
may have been submitted after the restore. The era keeps a node that returns a week later from doing it all again, and shows up a second restore.

It takes one node that was up when the last batch was acknowledged. Nodes that were all off then, or have new disks, cannot know.

**Test.** `tests/cluster/restore/test_own_etcd_restore.py`.

**Cost.** Only with the user's own etcd: each node has one more watch, reads three keys at each pass of maintenance, and writes one small file
whenever a folder is sealed.
