# An export could not be verified against tables of several files

**Found by** an independent check of the clients and the night.

**How it showed.** Two feeds with keys were Delta tables of two files each. `verify` exited with 3 and asked for one path for each batch, as did `score` if a feed had a bad row. Globs did the same.

**Cause.** A table's local copy is a list of files, and the lists of all paths were joined.

**Fix.** If there is a path for each batch, each copy is one folder of links.

**Test.** `test_a_table_or_a_glob_of_several_files_is_one_feed` in `tests/cluster/storage/test_readers_of_feeds.py`.

**Cost.** Not measured. Only `verify` and `score --points` of an export do this.
