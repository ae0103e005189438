# A formula after a semicolon reached a spreadsheet

**Found by** an independent check of the lists of cards.

**How it showed.** `x;=1+1` was written as it was. A spreadsheet that splits at semicolons makes a cell of its second half.

**Cause.** Only the start of the text was marked.

**Fix.** `as_cell` also marks what follows each semicolon, and `from_cell` undoes that. Quotes would not help, since such a reader takes a quote inside a cell to the letter.

**Test.** `test_no_formula_follows_a_semicolon` in `tests/local/test_exclusions.py`.

**Cost.** Such text has one more mark in a CSV, which a program other than Kestrel must strip to have it to the letter.
