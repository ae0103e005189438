# An adopted result was cut off from its batch

**Found by** an independent check of restores.

**How it showed.** After a restore, an ingest was repeated and a result adopted. `verify`, `score` and `outliers --batch` of that job exited with 5 for good.

**Cause.** Readers find a batch by its folder. Adoption kept a second copy only for a result with kept columns.

**Fix.** Every orphaned result pins its batches, so their second copies are adopted as dropped. Once adopted, it goes on holding those that are not live.

**What did not work.** Sending readers to the live copy was rejected: it may be cut into other shards, and repeats are recorded by shard.

**Test.** `tests/cluster/restore/test_second_copies.py`.

**Cost.** That second copy stays until the job is deleted.

**What the fault check found in the fix.** Seed 5000000002 failed in 2 of 16 runs: the cluster was never whole after a restore. We first blamed load, wrongly. A batch was dropped before the backup, and collected after it.
The orphaned result now pinned that batch, so its files counted as short of a copy for good. A dropped batch without kept columns now counts as read only while a job needs it. `tests/cluster/restore/test_spent_batches.py` shows it.
