# Rows with ids were left out as repeats of older row numbers

**Found by** testers of ba6d3ef2.

**How it showed.** History had `--first-id 0`, and the next day's feed had ids from 1. `--on-repeat first` committed without any of that day's 600 rows. Overlapping ranges also lost points unseen, if those were at most half of a batch's repeats.

**Cause.** The vectors were compared only for a numbered batch that lost rows, and then against a threshold.

**Fix.** If either of two rows has only a number, one unequal vector fails the job. See [the design](../designs/row-numbers.md).

**Test.** `test_rows_with_ids_are_not_lost_to_the_numbers_of_an_older_batch` and `test_a_corrected_feed_counts_once_only_under_ids_of_its_own` in `tests/cluster/storage/test_identity.py`, and `tests/cluster/restore/test_random_deliveries.py`.

**Cost.** A numbered feed must be dropped before it is corrected. The check now reads only the shards that have a repeated id, where it read the ids of all.
