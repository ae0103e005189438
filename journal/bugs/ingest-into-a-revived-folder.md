# Restoring a newer backup deleted an acknowledged batch

**Found by.** An independent check of restores.

**How it showed.** A batch was dropped, an older backup was restored, and the feed was ingested again. Restoring the newer backup then
deleted its files, and the next job lacked it.

**Cause.** The repeated ingest stored the files under the revived record's folder, of which the newer backup had the tombstone.

**Fix.** An ingest never vouches for a folder whose drop a node remembers, and never stores a lost file again under a record from before a
restore. It says to drop the batch, after which the feed gets a new folder.

**What did not work.** Storing every older batch anew after a restore would close that gap too. But the old folders would count as dropped,
and committed results could then no longer be verified or made again.

**Test.** `test_no_ingest_is_acknowledged_in_a_folder_that_a_later_backup_would_delete` in `tests/cluster/restore/test_as_it_was.py`.

**Cost.** One `drop` by hand in those cases. A drop that came within one pass of maintenance before the restore, and left the files on the
disks, is not remembered.
