# Values in another form left nothing out

**Found by** an independent check of the clients and connectors.

**How it showed.** Cards of 16 digits that pandas held as floats were listed again, and so were those of a whole frame given to `exclude`. `--where "card_id!='C7'"` listed C7. An iterator in `where` made `new_since` leave nothing out, and `explain` deny that a card exists.

**Cause.** The float became the text `4.111111111111007e+15`, and a frame iterates over its columns' names. Quotes count unless a space precedes the operator. `where` was read twice.

**Fix.** A whole float stands for its integer, and is refused if it is too large to be exact. A table is refused. A value to the letter is refused if the column has that value unquoted. Iterators are read once.

**What did not work.** Matching both the quoted and the unquoted value was dropped on paper: where a column has both, it leaves out a card that nobody named.

**Test.** `test_values_from_python_are_honoured_or_refused` and `test_an_option_that_would_leave_nothing_out_is_refused` in `tests/local/test_exclusions.py`.

**Cost.** None.
