# A file added to a folder named like a version went unnoticed

**How it showed.** A file that was added to the plain folder `cards@v2` while `knn` or `ingest` ran was left out, with exit 0. For any other folder that gives exit 3.

**Cause.** [Every such name](path-led-elsewhere.md) was pinned as a table is, and the engine was given its files and not the folder.

**Fix.** It is pinned only if it does not exist, or if a Delta table has the name before the `@`.

**Test.** `test_a_file_added_to_a_folder_that_is_named_like_a_version_is_noticed`.

**Cost.** None.
