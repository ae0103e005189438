# After a restore, a host went on following the old head of Ray

**How it showed.** A test that restores one backup twice waited four minutes in vain for one node's worker, in one run of six. Restoring again and again left hosts without workers in three clusters of seven.

**Cause.** A host knows Ray's head by its *epoch*, the revision of its election. A restore sets the revisions back, and after two restores of one backup the head is often elected at the very same one.
A host that reloaded the key only after the new election took the new head for the old, and kept a raylet whose head was gone. Jobs lost those nodes, though no data was at risk.

**Fix.** A host also compares the head's lease, which etcd does not give out twice.

**Test.** `tests/cluster/restore/test_head_epoch.py`. It fails without the fix.

**Cost.** None.

## The old head did not step down

**How it showed.** After a restore, a host ran an idle head beside the real one, and did not stand for election. With every candidate in that state, a lost head was replaced only after 47 s.

**Cause.** A restore revoked only the leases that had keys, and a host that was a mere candidate at the backup has one without. If it had since become the head, it watched that lease, not the key.

**Fix.** `kestrel restore` ends every lease in the backup. And a head leaves once the key is no longer under its lease. Its mirror only prompts it to ask: it takes an answer
through etcd's log, and stays if it gets none.

**The other holders of leases.** A node's stay ends with the generation of its client, and takes the worker along, and so the coordinator and the verifier. An ingest, a forecast and a request to verify
fail with that generation too. A failing node's notice had the same gap, for the moment between its lease and its key, and the end of every lease closes it.

**Test.** The same file: another takes the key; a real restore, to when the head was a candidate; and an outage of etcd, which must depose nobody. The first two fail without the fix.

**Cost.** A restore runs `etcdctl` once more.
