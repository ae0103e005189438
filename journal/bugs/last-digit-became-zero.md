# A frozen card whose last digit a spreadsheet had made 0 was listed again

**Found by** testers of `ba6d3ef2`.

**How it showed.** `4111111111111110` for `4111111111111117` matched nothing, and `outliers --exclude` listed the card with exit 0.

**Cause.** No form of a near miss covered it, and columns of integers were not looked at.

**Fix.** A value of over 15 digits that has only zeros after those, and that no point has, is refused if a listed card has its first 15. That holds for text, integers and decimals. It is no sign where another card differs from that one in the last digit alone, since the cards are then consecutive.

**Test.** `test_a_card_whose_last_digit_became_zero_is_refused_unless_cards_are_consecutive` in `tests/local/test_exclusions.py`.

**Cost.** One more pass over the values, if a listed card is that long.
