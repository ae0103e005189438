# A stale hint chose an Iceberg table's snapshot

**Found by** an independent check of tables and buckets.

**How it showed.** A table that was named by its folder was read with deleted rows and without new ones.

**Cause.** Later versions were looked for only under names such as `v3`.

**Fix.** The metadata folder is listed. The last `vN` wins, since creating it is the commit. A later `00003-<uuid>` is refused, unless it has the same bytes: it may be a commit that the catalog turned down, and only the catalog knows.

**What did not work.** Refusing every later file of a catalog also refused a table whose `vN` are copies of those files.

**What an independent check of the fix found.** A catalog that takes over a table of `vN` counts from 0 again, so its files looked older. Any catalog's file beside a `vN` now counts as later.

**Test.** `test_a_hint_that_may_lag_behind_a_catalog_is_refused` in `tests/lake/test_locations.py`.

**Cost.** One listing of the metadata folder.
