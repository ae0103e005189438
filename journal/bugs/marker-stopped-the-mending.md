# An empty marker kept a result in a bucket from being mended

**Found by** an independent check of tables and buckets.

**How it showed.** Beside `_SUCCESS`, or the folder's own marker, the same job exited with 4 where it should have mended a lost file.

**Cause.** Every name that was not a run's counted as somebody's file.

**Fix.** Those two do not, if they are empty.

**Test.** `test_a_result_is_mended_beside_an_empty_marker` in `tests/lake/test_locations.py`.

**Cost.** None.
