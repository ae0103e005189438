# A Delta log that had lost its beginning was read from its middle

**Found by** an independent check of tables and buckets.

**How it showed.** With the oldest commit deleted, or the checkpoint empty, `knn` exited with 0 and lacked up to half of the rows.

**Cause.** Kestrel checked each commit that it found, but not that they began after the checkpoint. The library starts from whichever is the oldest, if a later one repeats the table's metadata.

**Fix.** Every commit from the last whole checkpoint, or from 0, must be there. The version is taken from the same listing, so a commit that lands meanwhile is neither read unchecked nor taken for a gap.

**Test.** `test_a_delta_log_that_has_lost_its_beginning_is_refused` in `tests/lake/test_locations.py`.

**Cost.** None.
