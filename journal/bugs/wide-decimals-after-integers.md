# A wide decimal was refused after a day of whole amounts

**Found by** an independent check of the clients and the night.

**How it showed.** After int64 amounts, 19.99 as decimal(38, 9) exited with 3, and would have for 30 nights.

**Cause.** The batch kept its own type, which is wider than the decimal that the column grew into. Admission compares it with each batch's type, and it does not count as wider than int64.

**Fix.** A batch keeps its own type only if that is wider than every batch's. Otherwise it is cast.

**Test.** `test_wide_decimals_are_taken_after_a_day_of_whole_amounts` in `tests/cluster/storage/test_feed_types.py`.

**Cost.** One cast of that column at ingest.
