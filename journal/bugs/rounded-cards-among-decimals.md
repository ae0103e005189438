# Rounded cards were taken where the dataset held whole decimals

**Found by** an independent check of the clients and the night.

**How it showed.** A dataset had its cards as decimal(38, 0), as databases export them. A CSV with `4.11111E+15` was ingested, and the list named a card that does not exist.

**Cause.** Only a type with `int` in its name marked a column as one of integers, in which a rounded number is refused.

**Fix.** A decimal without a fraction is marked too (`typed_as` in `io/columns.py`).

**Test.** `test_they_are_also_refused_among_whole_decimals` in `tests/cluster/storage/test_feed_types.py`.

**Cost.** None. Among floats, or decimals with a fraction, such a number may be an amount, and is taken.
