# Rounded floats were cast to cards that do not exist

**Found by** an independent check of the clients and the night.

**How it showed.** Cards had 19 digits, and one was missing on a day, so pandas wrote float64. The night exited with 0 and listed unreal cards, among them a frozen one under another number.

**Cause.** Such a float is a whole number, so its cast to int64 changed no value. Only `--exclude` knew that it stands for several integers.

**Fix.** `drift.may_be_rounded` has that rule for both. An ingest refuses such floats for a column of integers or decimals, also inside lists.

**Test.** `test_floats_that_may_be_rounded_cards_are_refused` in `tests/cluster/storage/test_feed_types.py`.

**Cost.** Amounts in float32 from 2^24 on are refused for such a column too. The feed has lost the digits, so only its writer can mend it.
