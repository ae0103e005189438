# A column that a table had widened could not be kept

**Found by** an independent check of the clients and connectors.

**How it showed.** `knn --keep amount` exited with 3 once Iceberg had widened the column from int to long.

**Cause.** Each file's own type had to equal the first file's.

**Fix.** The files of one input follow the rule that batches do: the column gets the type that holds all the others.

**What did not work.** With the reader mended, `verify` rejected the right result, since it cast the input to the report's types only for a cluster's export. It now does so for every result, and still only where no value changes.

**Test.** `test_a_column_that_an_iceberg_table_has_widened_can_be_kept` in `tests/lake/test_unusual_requests.py`.

**Cost.** None.
