# An adopted result was cut off from its batch

**Found by** an independent check of restores.

**How it showed.** After a restore, an ingest was repeated and a result adopted. `verify`, `score` and `outliers --batch` of that job exited with 5 for good.

**Cause.** Readers find a batch by its folder. Adoption kept a second copy only for a result with kept columns.

**Fix.** Every orphaned result pins its batches, so their second copies are adopted as dropped. Once adopted, it goes on holding those that are not live.

**What did not work.** Sending readers to the live copy was rejected: it may be cut into other shards, and repeats are recorded by shard.

**Test.** `tests/cluster/restore/test_second_copies.py`.

**Cost.** That second copy stays until the job is deleted.
