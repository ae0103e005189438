# A Delta table was read by another table's log

**Found by** an independent check of tables and buckets.

**How it showed.** `cards#2` was read by the log of `cards`, and `cards%32` by that of `cards2`. A table behind a link was refused once it had a deletion vector.

**Cause.** The library parses its argument as a URL, and names files by where links lead. Kestrel joined those names to the path as it was given.

**Fix.** The library gets a quoted URI, and its names are mapped back to the given root. A path with an escape such as `%32` is refused.

**What did not work.** Quoting alone mended `#` and `?`, but not `%32`. The library lists the right log, and then decodes the path once more to read it. Such a table could never be read: without a sibling it failed with "File not found".

**Test.** `test_a_delta_table_is_read_by_its_own_log` in `tests/lake/test_locations.py`.

**Cost.** A table whose path has such an escape must be moved to be read.
