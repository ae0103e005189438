# A large bot, or one stray row, kept a burst off the list

**Found by** testers of ba6d3ef2.

**How it showed.** With exit 0, the view `past` lacked a burst when a new bot had over half of the day's rows, when it had the 262,144 farthest, or when one row lay between the burst and a ring.

**Cause.** The view looked only at the farthest rows, and at none under the day's median. Rings were joined along links in one direction.

**Fix.** The nodes draw a sample that has rows of every tight cluster, the floor ignores the bot, and only rows of like density join: see [the design](../designs/rows-that-hide.md), which has the attempts that failed.

**Test.** `test_a_bot_with_most_of_the_day_hides_nothing` and `test_a_stray_row_joins_no_two_findings_and_a_frozen_card_may_resemble_an_unlisted_one` in `tests/cluster/night/test_beside_a_bot.py`.

**Cost.** Each node reads its files of `DAY.past` once more, or twice beside a loose bot. On a large day, `count` has only the rows that were looked at.
