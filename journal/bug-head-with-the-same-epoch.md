# After a restore, a host went on following the old head of Ray

**How it showed.** A test that restores one backup twice waited four minutes in vain for one node's worker, in one run of six. Restoring again and again left hosts without workers in three clusters of seven.

**Cause.** A host knows Ray's head by its *epoch*, the revision of its election. A restore sets the revisions back, and after two restores of one backup the head is often elected at the very same one.
A host that reloaded the key only after the new election took the new head for the old, and kept a raylet whose head was gone. Jobs lost those nodes, though no data was at risk.

**Fix.** A host also compares the head's lease, which etcd does not give out twice.

**Test.** `tests/cluster/test_head_epoch.py`. It fails without the fix.

**Cost.** None.

**What is left.** Whoever tried to break this found that the old head itself may not step down. A restore revokes only the leases that have keys, and a host that was a mere candidate at the backup
has one without. If it has since become the head, it watches that lease, not the key, and goes on. With every candidate in that state, a lost head was replaced only after 47 s.
No fix was tried. It is a known issue, and the second test of that file shows it.
