# A feed without ids counted twice if it was mended and sent again

**Found by** an independent check of the promises. The small and the equal batches were leads from a reading.

**How it showed.** 5,000 distinct rows were sent again with one row inserted or removed, and acknowledged. So were the 17th largest file of a batch, a batch of nine rows amid new ones, and a bot's batch at its 17th possible place among equal vectors.

**Cause.** Only the digests of whole runs were compared, at no more than 16 places, and those of 16 files.

**Fix.** A batch's record has a sample: the 32 rows whose vectors have the lowest hashes, with 16 bits of their kept values (`catalog/row_sample.py`). An input that has 28 of them is refused, and so is an orphan. Adoption also compares two that an ingest would have compared, if the earlier was dropped or they share a sampled row: an independent check had a mended feed adopted beside its revived original. Vectors from a small domain recur by chance, so the test applies only where at most 2% of each side's vectors occur twice.
An independent check had a feed and its mended copy, sent at once, both acknowledged. So the eight lowest sampled rows have keys, by which such ingests make each other look again. To guard on every batch would have 400 slices retry in turn.
A record has the marks of 256 files, and of its first 1,000 rows together, which is sought at every place. A batch of three to nine rows is found amid others if the input has each of its vectors once.

**What did not work.** At first half of the sample was enough, and an independent check had 3 of 20 slices refused in which 35% of the rows were standing orders. So a feed with a fifth of its rows changed now mostly counts as new. An exact count would have to read the stored batch, and was not built. The sample cannot replace the search for runs, which also finds bots, small batches, corrected kept values and the batches of `91b70f1`. It finds no small part of a batch: a tenth holds three sampled rows, as may a day of standing orders. One or two rows that recur are the same bytes as new transactions. The manual says what counts as new.

**Test.** `test_a_feed_without_ids_that_was_mended_and_sent_again_is_refused` and its neighbours in `tests/cluster/catalog/test_admission.py`, and `test_nor_is_an_orphan_whose_feed_was_mended_and_sent_again`. `test_rows_without_ids_in_another_order_are_not_added_twice` had asserted that a batch less its first row is taken, and now asserts that it is refused.

**Cost.** Every input without ids is read once more, and its hashes are sorted: 16 bytes a row, in the temporary folder above a million rows. A record grows by 380 bytes, and by 19 for each file, and a batch has eight more keys. A dataset whose rows nearly all recur from batch to batch, with the same kept values, is now refused.

**Since then,** a cluster [refuses rows without a declared identity](../designs/declared-identity.md), and that rule has replaced the tests named here.
