# A batch without ids counted twice if it was sent again amid new rows

**Found by** an independent check of the fixes to admission.

**How it showed.** An input had new rows, then a whole batch, then more new rows. It was acknowledged. So was a grown feed whose first row had a corrected kept value.

**Cause.** Only the two ends of the input were compared, and only if the end row's mark matched.

**Fix.** A digest is a sum over rows. So running sums of the rows' hashes give the digest of every run, and each smaller batch is sought at every place. That needs nothing new in a record, and replaces the 256 blind reads for an earlier release's batches.
The kept values of its first or last row must match too, or up to 1,000 rows, those of all. At first a larger batch needed none, and an independent check had a bot's new rows refused. Asking it of every batch let a reordered run pass, so over 1,000 distinct vectors are enough by themselves. One of under ten rows is still sought only at the ends.
An independent check found that adoption still tried only the ends. It now shares the search, and so reads the larger of any two batches without ids that a restore has parted. `test_adoption_takes_just_what_an_ingest_would` shows it.

**What did not work.** Nothing can find a part of a batch, or rows that are scattered among new ones. A feed that repeats a row, and one with a second transaction of the same values, are the same bytes. The manual says that such rows count as new. [A sample](mended-feed-counted-twice.md) later found nearly all of a batch.

**Test.** `test_rows_without_ids_are_not_added_again_amid_new_ones` in `tests/cluster/catalog/test_admission.py`, and the two after it.

**Cost.** An input without ids is read once more if its dataset has a smaller batch. Above a million rows the sums take 8 bytes a row in the temporary folder. Each smaller batch costs one pass over them. This was not timed.

**Since then,** a cluster [refuses rows without a declared identity](../designs/declared-identity.md), and that rule has replaced the tests named here.
