# A table with the logs of two formats was read by the stale one

**How it showed.** A Delta table of 200 rows also had Iceberg's metadata and version hint, from when it had 100. Its folder was read as those 100 rows, with exit 0.
Tools such as Apache XTable write such a second log some time after the first. A Hudi table with a translated Delta log was read by that log too.

**Cause.** `tables.snapshot` took the first format that it recognised.

**Fix.** A bare folder that can be read in two such ways is refused. `@v12`, or the metadata file, says which log is meant.
Iceberg's metadata without a hint, as Delta's UniForm writes it, is no second way, since a folder never stands for that.

**Test.** `test_a_folder_with_the_logs_of_two_formats_is_read_only_by_the_one_that_is_named`.

**Cost.** One or two more listings for a table, and a refusal even when the two logs agree.
