# `--new-since` ranked the earlier result without `--exclude`

**Found by** testers of `ba6d3ef2`.

**How it showed.** With the manual's own example, each frozen card among the earlier result's first let one of yesterday's cards be listed again.

**Cause.** The earlier result was ranked with every option but that one.

**Fix.** It gets the exclusions too, for the columns that it keeps.

**Test.** `test_new_since_ranks_the_earlier_result_with_the_same_exclusions` in `tests/local/test_exclusions.py`.

**Cost.** If the file has grown by yesterday's list, the earlier result's next cards count as listed, as the manual's "same options" implies. Then `--exclude` alone is enough.
