# A list that was moved away was made again, over its evidence

**Found by** testers of ba6d3ef2.

**How it showed.** The system that freezes cards took `DAY.csv` out of the folder. The next night listed `top` other cards for that day, and replaced its page and evidence. Where locks hold only on one machine, a stalled night also renamed its draft over another's list.

**Cause.** An entry counted only while its CSV existed, since it was written first. A free name was chosen long before the `rename` that replaces, and all nights shared one draft.

**Fix.** A list is committed by one rename that fails if another night was first, and only commits are remembered: see [the design](../designs/a-days-own-list.md).

**Test.** `test_each_list_is_a_fresh_nights_and_is_published_once` and `test_a_night_that_stalls_before_its_commit_loses_to_one_that_overtakes_it` in `tests/cluster/night/test_own_lists.py`, and `test_stored_reports.py` beside it.

**Cost.** The reports gain a folder `.lists`. Deleting a CSV no longer makes its day due.
