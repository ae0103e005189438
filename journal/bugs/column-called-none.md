# A column called `None` became the ids

**Found by.** An independent check of inputs.

**How it showed.** With `--id-column none` or `id_column=None`, that column was the ids, and was not searched.

**Cause.** Five readers each looked the word up as a name.

**Fix.** `columns.of_ids` answers for all that are in Python, and the engine has the same rule.

**Test.** `test_a_column_called_none_is_not_the_ids` in `tests/local/test_misread_input.py`.

**Cost.** None.
