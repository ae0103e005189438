# `--exclude` refused Kestrel's own list for a code such as `3e48`

**Found by** an independent check of the day's fixes to feeds and lists.

**How it showed.** A list with that code in a column of text, or with 1e+16 in one of floats, exited with 3.

**Cause.** The [wider test for rounded cards](four-misread-csv-files.md) did not know the column's type.

**Fix.** It is skipped for floats, and in text for a value without a mark or a sign. Asking whether some point has the value would have refused yesterday's list once that point had expired.

**Test.** `test_a_list_of_values_that_only_look_rounded_is_taken_back` in `tests/local/test_exclusions.py`.

**Cost.** None.
