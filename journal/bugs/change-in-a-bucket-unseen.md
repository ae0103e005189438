# A change to an input in a bucket went unseen

**Found by** an independent check of tables and buckets.

**How it showed.** `knn` exited with 0 although a file was added to its folder, replaced or removed while it ran. `ingest` reads through the same copies.

**Cause.** One process checked only its local copies at the end. A job on Ray checked its files, but did not list the folder again.

**Fix.** `PinnedPath.require_unchanged` does both, for both, and each copy carries its original's check.

**Test.** `test_a_change_to_a_folder_in_a_bucket_is_seen` in `tests/lake/test_locations.py`.

**Cost.** One listing, and two HEAD requests for each file, at each check. A store without ETags is read again.
