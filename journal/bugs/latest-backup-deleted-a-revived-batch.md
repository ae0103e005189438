# Restoring the latest backup deleted a batch that an older one had brought back

**Found by** a tester of `ba6d3ef2`.

**How it showed.** A batch was dropped by mistake, and rescued by an older backup and an adoption. A job committed on it. When the latest backup was then restored, the nodes deleted every copy at once, and the result lost its kept columns.

**Cause.** A tombstone is final only within one line of catalogs. The backup's was obeyed, although a generation that it knew nothing of had used the folder since.

**Fix.** A restore drops the backup's tombstones if the cluster has been in a later generation than the backup's. What is left of those folders on any disk then becomes an orphan. On the user's etcd, the first node to notice the restore does the same, by the era that it remembers.

**What failed.** Having each node remember the generation in which it last saw each folder sealed would need a mark that has content, which a full disk cannot take.

**Test.** `tests/cluster/restore/test_revived_batches.py`.

**Cost.** After two restores in a row, a host that was down throughout may show dead folders as orphans. On the user's etcd, the tombstones stay if the first node to notice was down for the whole of the generation in between.
