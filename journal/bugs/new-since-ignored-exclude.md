# `--new-since` ranked the earlier result without `--exclude`

**Found by** testers of `ba6d3ef2`.

**How it showed.** With the manual's own example, each frozen card among the earlier result's first let one of yesterday's cards be listed again.

**Cause.** The earlier result was ranked with every option but that one.

**Fix.** It gets the exclusions too, for the columns that it keeps, unless they cover its whole list.

**What failed.** The first fix had no such exception. A tester froze Monday's five cards, and the next five frauds were then on no list at all: with Tuesday's file, Monday seemed to have listed them.

**Test.** `test_new_since_ranks_the_earlier_result_with_the_same_exclusions` in `tests/local/test_exclusions.py`.

**Cost.** If the file has grown by only a part of yesterday's list, as many of the next cards count as listed. Nothing in the two results or the file tells that from cards that were frozen before. It is a known issue.
