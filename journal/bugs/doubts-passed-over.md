# Three more conditions left nothing out, in silence

**Found by** an independent check of the clients and the night.

**How it showed.** `C1 (old)` in a file of several columns, or above a header, excluded no card. Nor did Python's `exclude` if it was given an open file, its lines or its name. `amount > 1,000` ordered a column of text by its bytes.

**Cause.** Only a value alone on its line counted as one that may have a remark. Only the command looked for a file's name. Only plain digits counted as a number.

**Fix.** Any cell or title that is not in quotes may have a remark. Python refuses a file, by the command's rule for a name. A number may have separators, an exponent or a currency.

**Test.** `test_a_card_with_a_remark_is_refused_wherever_it_stands_unless_it_is_quoted` and the two tests after it, in `tests/local/test_exclusions.py`.

**Cost.** A title that has a card's number among its words needs quotes. A lone value that looks like a file's name must be given in a list.
