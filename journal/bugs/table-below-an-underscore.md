# A table below a name with an underscore was read as plain files

**Found by** an independent check of tables and buckets.

**How it showed.** In a bucket, `days/_day=1` and `_stag*/cards` gave a Delta table's deleted rows.

**Cause.** The rule for hidden names was written twice. The copy that finds logs did not know of partitions, or of globs that spell an underscore out.

**Fix.** That copy is deleted. A log counts wherever it lies above a chosen file.

**Test.** `test_a_table_below_an_underscore_is_not_read_as_files` in `tests/lake/test_locations.py`.

**Cost.** None.
