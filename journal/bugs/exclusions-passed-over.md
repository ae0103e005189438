# Frozen cards were listed again

**Found by** an independent check of the nightly script.

**How it showed.** `--exclude` passed over cards above a header, cards that the feed pads with spaces, the first card of a second file joined to the first, files of fixed widths and JSON. So did `--exclude card_id=frozen.csv` without its `@`, and `--where 'card_id != C7 AND id != 4'`.

**Cause.** A value that matches nothing is no error, so every misreading was silent. Up to 19 rows above a header were titles, only the file's side was stripped, and one header served the whole file.

**Fix.** Each header holds for the rows below it. A line above the first is a value if the column can hold it, and a real title equals no card. What may or may not be a row is refused. A text file's values are compared with the column's less their padding; other values still match to the letter.

**What did not work.** Two caches, for the exact and the unpadded values, were filled one after the other, and threads read the second too early: they are now one entry. Refusing a file because one of its words is a card of the result was dropped on paper, since a filter sees one piece at a time and the verdict would depend on the plan. So a line `C7 stolen` in a file without a header is still one value, as `7 Eleven` must be.

**What an independent check of the fix found.** The first fix took any row that named the column for a header, unless it had exactly the header's shape, and then refused it. So a payment type `card` lost every later card, and a country `ID` refused Kestrel's own list. Now a line that fits as a row, with something like a card in its place, is a row. Padding still counted for Parquet, pandas' `4111….0` matched nothing, and the checks for other columns applied only without a header: all are mended.

**Test.** `tests/local/test_exclusions.py`.

**Cost.** A lone name such as `SHOP  123` looks like two columns, and needs quotes. A second check found that even those were refused. One value that looks like a file or a list must be given to `--where`.
