# Four CSV files were misread

**Found by** an independent check of the inputs that were said to have two meanings.

**How it showed.** Each ended with exit 0. A spreadsheet's `4.11111E+15` in a dataset's column of integers became a card that does not exist, and the day's fraud was on no list. A last row without values in the first of two files renumbered all of the second. Two stray quotes hid 60 rows of 100 if a feature was `True` or `False`. In a file of `--exclude`, they hid frozen cards, which were then listed.

**Cause.** Each rule held in one place, and not in its neighbour. Rounded cards were refused as ids and in `--exclude`, but not when kept. Empty rows were judged file by file. The test for hidden rows knew fewer values than the reader of features, and `--exclude` has a reader of its own.

**Fix.** `is_rounded` serves both readers. Only an input's last file may end with empty rows, unless it has ids. Booleans count as values, so a first row that has one is no longer taken for the names. `--exclude` refuses a record of several lines if one of them would be a row with another card. The same check found that a dataset refused pandas' `4111111111111009.0`, which is exact, and is now taken.

**What did not work.** A first rule took only twelve digits or more for rounded, which would have let `1.23E+09` into `--exclude`. A second knew only the capital `E+`, and an independent check of it stored R's `4.11111111111101e+15` as another card. That rule then refused codes such as `3e48` in `--exclude`, and the exception for those let rounded cards through for a column of floats. Each was found by the next check. A dataset's first batch, and a column of floats, still take such a number as it is written, since there it may be an amount.

**Test.** `test_cards_that_a_spreadsheet_has_rounded_are_refused`, `test_a_last_row_without_values_renumbers_no_later_file`, `test_two_stray_quotes_hide_no_rows` and `test_a_list_of_cards_that_could_be_misread_is_refused`.

**Cost.** Several files without ids, of which an earlier one has a spreadsheet's empty rows below it, are now refused.
