# A table that lacked a file was ingested as an empty feed

**Found by** an independent check of tables and buckets.

**How it showed.** `ingest` said "the input has no rows" and exited with 0, for a Delta table in a bucket with a `_SUCCESS` and a missing file.

**Cause.** Any `NotFoundError` beside that marker counted as an empty folder. A disk had a stricter rule.

**Fix.** An empty listing has an error of its own, `NoFiles`. In a bucket as on a disk, such a folder is an empty feed only if it holds nothing but markers.

**What an independent check of the fix found.** An empty day from Databricks has more markers than `_SUCCESS`, and was refused. Those count as markers now.

**Test.** `test_a_feed_is_empty_only_if_it_holds_nothing_but_markers` in `tests/lake/test_locations.py`.

**Cost.** None.
