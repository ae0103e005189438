# The first batch with named features was taken in any order

**Found by.** An independent check of inputs.

**How it showed.** A matrix of (amount, hour) was followed by a table of (hour, amount). The job compared amounts with hours.

**Cause.** A dataset without names took those of its next named batch, without a word.

**Fix.** That batch is refused until `--by-position` confirms its order.

**Test.** `test_a_dataset_without_names_learns_them_and_still_knows_its_repeats` in `tests/cluster/catalog/test_features.py`.

**Cost.** One option, needed once for such a dataset, even if the order was right.
