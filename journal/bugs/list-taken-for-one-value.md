# `--where card!=C1,C2` and `stolen C7` left nothing out

**Found by** an independent check of the lists of cards.

**How it showed.** Both were taken for one value, which no point had, so the cards were listed.

**Cause.** Only the first word of a line in a file was ever doubted.

**Fix.** One rule serves both options. If no point of the result has such a value, and some point has one of its items or a word of it with a digit, the command is refused. Quotes say that the whole is meant.

**Test.** `test_a_list_is_not_taken_for_one_value` and `test_a_card_with_a_remark_is_not_passed_over` in `tests/local/test_comparisons.py`.

**Cost.** One or two more scans of that column, only for such values.
