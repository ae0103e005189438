# A kept value could add a row to the CSV of outliers

**How it showed.** A merchant named `a shop\rcard-0123` made `outliers --by card` read back with one more row, whose first field was `card-0123`.

**Cause.** Python 3.11's `csv` module quotes only the characters of its own line ending, which was `\n`. Readers also end a row at `\r`.

**Fix.** A field is quoted if it has a comma, a quote or any character that is not printable, whichever Python runs.

**Test.** `test_a_kept_value_cannot_add_a_row_to_the_csv`.
