# A merchant's name reached a spreadsheet as a formula

**Found by** an independent check of the lists of cards.

**How it showed.** `outliers --output cards.csv` wrote `=SUM(1,1)` as it was.

**Cause.** The manual warned of it, and nothing prevented it.

**Fix.** `core.text.as_cell` puts an apostrophe before such a cell, headers included. Numbers and single words are left alone, since programs freeze cards by keys such as `-aB3x`. Text that already looks marked gets one more, so the mark can be undone, and `--where` and `--exclude` take both forms.

**Test.** `test_text_stays_text_in_a_spreadsheet` in `tests/local/test_exclusions.py`.

**Cost.** A program that needs such text to the letter must strip the apostrophe, or read Parquet.
