# Without extended attributes, a kill emptied `DAY.json` and stopped later nights

**Found by** testers of ba6d3ef2.

**How it showed.** On a mount that has no attributes, a night that was killed left `DAY.json` empty. Nights of other days then exited with 3.

**Cause.** `write_for_user` took ENOTSUP from `listxattr` to mean that the file cannot be replaced, and wrote in place.

**Fix.** That answer now means that there is nothing to copy. Other causes can still force a write in place, so `DAY.json` is only a log, and one that cannot be read counts as empty.

**Test.** `test_a_file_is_replaced_whole_where_there_are_no_attributes` in `tests/local/test_night_files.py`, and `test_a_log_that_was_cut_short_stops_no_night_and_a_day_without_a_feed_is_named` in `tests/cluster/night/test_own_lists.py`.

**Cost.** None.
