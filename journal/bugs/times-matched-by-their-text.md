# `--where t=01:00` matched nothing

**Found by** an independent check of the lists of cards.

**How it showed.** On a column of times, `t!=01:00` left nothing out, and nor did `t!=1am`. Durations could not be ordered.

**Cause.** Arrow parses neither type, so values were compared with the texts of the rows.

**Fix.** `results/clock_times.py` parses both, for every operator. Other text is refused.

**Test.** `test_a_time_is_matched_however_it_is_written` in `tests/local/test_comparisons.py`.
