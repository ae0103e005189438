# A frozen card with a remark was listed again

**Found by** an independent check of the fixes to exclusions.

**How it showed.** In a file of `--exclude` with one column, `C7 stolen` was one value, so C7 was listed.

**Cause.** The file alone cannot tell that line from `7 Eleven`.

**Fix.** The column can. If a point that could be listed has the first word of such a line for its value, and that word has a digit, the command is refused and names the line.

**What did not work.** Every rule on the text alone refused some merchant's name. Leaving out both readings could hide a fraud.

**Test.** `test_a_card_with_a_remark_is_not_passed_over` in `tests/local/test_comparisons.py`.

**Cost.** A remark before the card was [mended later](list-taken-for-one-value.md).
