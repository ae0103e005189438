# A first batch took cards that a spreadsheet had rounded

**Found by** testers of ba6d3ef2.

**How it showed.** `outliers --by card` named cards such as 4111750000000000, which do not exist. `knn` did the same.

**Cause.** `4.11175E+15` was refused only where a dataset already held the column as integers.

**Fix.** It is also refused in a kept column of no known numeric type, if every cell is a whole number or is shortened as one of 12 to 19 digits would be.

**What did not work.** Refusing the form in any column was dropped on paper: masses, nanoseconds and remarks would be refused.

**Test.** `test_rounded_cards_are_refused_though_nothing_says_that_they_are_cards`, and `test_other_large_numbers_are_kept` in `tests/local/test_saved_files.py`.

**Cost.** A column that holds nothing but amounts from 1E+11 to 1E+19 in a spreadsheet's short form is refused too. They have lost digits as well.

**Later.** A second reader got rounded cards through with one cell of text, and in the forms of R and pandas. Those are refused too. Long numbers that begin with 1 pass, since times in nanoseconds look so.
That costs a refusal for a kept column of floats from 2e16 to 1e19 that has no smaller fraction, since nothing tells those from cards.
