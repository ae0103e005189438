# Some Delta Lake and Iceberg tables were misread

**How it showed.** Tables that Spark wrote were compared with Spark's own reading after every change, and others were made or damaged by hand. Each of these succeeded:

1. An Iceberg table whose version hint lagged behind a commit was read at the older snapshot, with its deleted rows.
2. Two partition columns of a Delta table that had swapped names got each other's values.
3. A Delta table that maps columns by id was read by physical name, which can be another column's.
4. Where the table's `id` was a partition, or had been added after a file was written, row numbers took its place.
5. A flipped bit in an Iceberg deletion vector deleted other rows, and one in its footer deleted none.
6. A Delta commit that had been emptied was passed over, so its deleted rows came back.
7. A deleted position beyond a file's end took that file's last live row.

A Delta table with deletion vectors on only some files could also be refused, when the library failed to flatten its list of files.

**Cause.** The libraries trust the hint, skip the vector's CRC and accept an empty commit. The rest were ours.

**Fix.** `io/lake/tables.py` looks for later versions than the hint's, takes partitions by their present names, and follows the mode of column mapping. The last four cases are refused by name.

**Test.** `tests/lake/test_hostile_tables.py`. The refusal by the library was seen only with a table of Spark's.

**Cost.** A few more requests for a table with a hint. A log that has no checksum of its own can still be damaged into another valid log.
