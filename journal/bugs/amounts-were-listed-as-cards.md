# Swapped columns listed amounts as cards, and sums had false digits

**Found by** testers of ba6d3ef2.

**How it showed.** A feed with `card_id` and `amount` swapped gave a list of cards such as 5.25. Apart from that, one float32 purchase of 19.99 had the `day_amount` 19.98999977112.

**Cause.** Any kept column of integers may gain decimal places. Arrow widens float32 to add it, and 13 digits were kept.

**Fix.** The night refuses fractions in `by` where the dataset has whole numbers, and such a feed does not found a dataset. Amounts are added as they are written, in whole units of their last place.

**Test.** `test_cards_with_fractions_are_refused_and_float32_amounts_add_up_as_they_are_written` in `tests/cluster/night/test_own_lists.py`.

**Cost.** A feed whose cards are floats has that column read once more.
