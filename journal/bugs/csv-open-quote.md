# An open quote in a CSV swallowed the rows below it

**Found by.** An independent check of inputs.

**How it showed.** One cell `"Big Al` left 41 rows of 100, with exit 0.

**Cause.** Arrow takes the end of the file for a closing quote.

**Fix.** Python's strict `csv` reader splits the text, and its errors name the line. Two stray quotes make valid CSV, so a cell of several
lines is also refused if its last line has the form of a whole row. The strict reader refuses a space after a closing quote, which ordinary
files have, so such spaces are removed first.

The first fix also refused `"Big" Al`, which a file with tabs and no quoting may hold. That is now kept as it is written.

**Test.** `test_doubtful_csv_is_refused_with_its_cause` in `tests/local/test_ordinary_input.py`.

**Cost.** Reading takes up to twice as long: see `journal/designs/reading-input.md`.
