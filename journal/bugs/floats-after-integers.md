# A column of integers refused fractions in float32

**Found by** an independent check of the readers.

**How it showed.** After a day of int64 amounts, a feed with 19.5 as float32 exited with 3. Its night had no list.

**Cause.** Only float64 and decimals could make a column grow.

**Fix.** Any float does.

**Test.** `test_narrow_floats_are_taken_after_a_day_of_integers` in `tests/cluster/storage/test_feed_types.py`.

**Cost.** A float32 19.99 is kept as the 19.989999771118164 that it is.
