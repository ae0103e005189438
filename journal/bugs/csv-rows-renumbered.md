# Rows of a CSV were dropped, and the rest renumbered

**Found by.** An independent check of inputs.

**How it showed.** A row of missing values was skipped, and the first of some vectors without a name became the name.

**Cause.** Blank rows were dropped whether or not the file had ids. A line of names was told from a row only by plain numbers.

**Fix.** Without ids, a row without values is refused unless only such rows follow. One pattern says what a value looks like: a number, a
vector or a missing number.

**Test.** `test_doubtful_csv_is_refused_with_its_cause` in `tests/local/test_ordinary_input.py`.

**Cost.** A blank line between the rows of a file of one column is refused.
