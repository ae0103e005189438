# `verify` rejected a right export after `--reject-to` had left out a repeat across two paths

**Found by** reading.

**How it showed.** One of two batches was ingested from two files that shared an id. `verify` of the export exited with 12: the input had 90 points, and the result 89 rows.

**Cause.** With several batches, each path was sifted by itself.

**Fix.** If the job left out no repeats, any repeat was a bad row, so all paths are sifted together. If it did, the repeat is left out with those, in the order given. No digest matches that batch's files then, so the manual asks for the oldest first, or for one folder for each batch.

**Test.** `test_a_repeat_across_two_paths_of_one_batch_is_allowed_for` in `tests/cluster/storage/test_readers_of_feeds.py`.

**Cost.** Not measured. Only `verify` and `score --points` of an export do this.
