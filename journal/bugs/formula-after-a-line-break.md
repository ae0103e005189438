# A formula after a line break reached a spreadsheet

**Found by** testers of `ba6d3ef2`.

**How it showed.** A merchant's name with a line break, or `;"`, before `=SUM(1+1)` was written without an apostrophe. A spreadsheet that splits at semicolons begins a cell there.

**Cause.** A cell could begin only at the text's start or after a semicolon, and quotes before a formula hid it.

**Fix.** A cell may also begin after a line break, and any mix of quotes and spaces may precede the formula.

**Test.** `test_no_text_begins_a_formula_in_any_cell_that_a_spreadsheet_makes_of_it` in `tests/local/test_exclusions.py`, on 3,000 seeded texts.

**Cost.** Such text has one more mark in a CSV.
