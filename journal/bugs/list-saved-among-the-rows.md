# A list that was saved in a result's folder damaged the result

**Found by** an independent check of the questions.

**How it showed.** After `outliers found --output found/top.parquet`, every reader of `found` exited with 12.

**Cause.** Every Parquet file of a local result's folder counts as its rows.

**Fix.** The commands refuse to write a Parquet file beside a `_report.json`. Kestrel's readers could have passed the file over, but
DuckDB and Polars, which read `found/*.parquet`, would not.

**Test.** `test_a_list_is_not_saved_among_the_rows_of_a_result` in `tests/local/test_comparisons.py`.

**Cost.** None.
