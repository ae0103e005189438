# A first day of whole amounts got every later day refused

**Found by** an independent check of the readers.

**How it showed.** A CSV with only whole amounts made the column int64, and 19.99 was then refused.

**Cause.** No type with fractions counted as wider than an integer.

**Fix.** The column grows into a decimal with 20 whole digits, and from 2 to 18 places as the batch needs. float64 was ruled out: the records do not show whether an earlier batch has an integer that it would round.

**Test.** `test_fractions_are_taken_after_a_day_of_whole_amounts` in `tests/cluster/storage/test_feed_types.py`.

**Cost.** One more pass over the kept columns of such a batch. NaN in Parquet, or a value with over 18 places, is still refused.
