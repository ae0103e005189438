# A frozen card without rows stopped the night over a card that was on no list

**Found by** testers of ba6d3ef2.

**How it showed.** `A1011-2` was frozen long ago. Every night exited with 3, and said that the ordinary card `A1011` would be listed.

**Cause.** The view `past` passed the frozen cards to a ranking of half of the day, which checks for near misses among all that it returns.

**Fix.** Both views rank without them, since the jobs lack their rows. Only the finished list is checked, and cards that were frozen during the night give their places to others.

**Test.** `test_a_stray_row_joins_no_two_findings_and_a_frozen_card_may_resemble_an_unlisted_one` and `test_cards_that_are_frozen_during_the_night_give_their_places_to_others` in `tests/cluster/night/test_beside_a_bot.py`.

**Cost.** One more question to the main job.
