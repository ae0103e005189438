# Four lists of cards were misread or refused

**Found by** testers of `ba6d3ef2`.

**How it showed.** A second header `card_id,last4` was taken for a row, so the cards below it stayed in. A null among Parquet's string views exited with 1. A list that Kestrel had written was refused if a name held NUL bytes, or was `Merchant` or `1E+15`.

**Cause.** Any cell with a digit passed for a card. Arrow has no filter for views. The checks for UTF-16, for second headers and for rounded numbers did not know Kestrel's own header.

**Fix.** A word with a number of one or two digits is no sign of a row. Views are cast first. Under Kestrel's own header, a line is a header only if it ends as that does, and a number without a fraction among names is a name.

**Test.** The additions to `tests/local/test_exclusions.py`.

**Cost.** A row is refused as a header if its card looks like `last4` and another of its cells is the column's name.
