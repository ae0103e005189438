# A table whose log was out of reach was read with its deleted rows

**How it showed.** If `_delta_log` was an empty folder or a link that led nowhere, as with a mount that is missing, the table was read as a plain folder, with the rows that it had replaced.
A broken link at `_spark_metadata` was passed over too. And if a power cut had emptied a Delta table's last commit together with its checkpoint, the version before was read. All with exit 0.

**Cause.** A log was known by the files in it, and an error in listing it meant that there was none. Any checkpoint's name excused [an empty commit](misread-tables.md) up to it, though the library ignores an empty checkpoint.

**Fix.** On a disk, a `_delta_log` or `.hoodie` that lists nothing is refused, as is a broken link at `_spark_metadata`. An empty checkpoint excuses nothing.

**Test.** `test_a_table_whose_log_is_out_of_reach_is_not_read_as_a_folder`, and the two tests after it.

**Cost.** Four more `stat` calls for each folder above an input.

**Not covered.** A commit that is cut short exactly at the end of a line has [an entry of its own](cut-delta-commit.md).
