# A frozen card of a wider type stopped the rerun of a night

**Found by** an independent check of the nightly script.

**How it showed.** `card_id` grew from int32 to int64, and card 3,000,000,000 was frozen. A rerun of the day before exited with 3.

**Cause.** Every excluded value was cast to the column's type.

**Fix.** An integer that a column of under 64 bits cannot hold matches no row. One of 20 digits or more is still refused, since it may be two cards that ran together.

**Test.** `test_a_card_that_came_with_a_wider_type_is_in_no_earlier_result` in `tests/local/test_comparisons.py`.

**Cost.** A mistyped card that is too large for the column is no longer refused.
