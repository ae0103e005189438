# In Python, a file's text left no card out

**Found by** an independent check of the clients and the night.

**How it showed.** With cards that are text, `exclude={"card_id": path.read_text()}` listed the frozen cards. So did `"C1,C2"`.

**Cause.** The text was one value, which no point had. The command's values are checked against the column for that, and Python's were not.

**Fix.** A text outside a list gets the same check: it is refused if no point has it and some point has a part of it.

**Test.** `test_python_takes_no_text_of_several_values_for_one` in `tests/local/test_exclusions.py`.

**Cost.** For such a text, the column is read once more.
