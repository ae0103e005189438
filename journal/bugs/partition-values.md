# Kept values came from folders' names, not from the table

**How it showed.** `New York` came back as `New+York`, a null as `__HIVE_DEFAULT_PARTITION__`, and a folder `city=all` above a table could stand for a column.

**Cause.** Any `name=value` in a file's path counted as a column, even in a table, whose writers encode values in ways of their own.

**Fix.** A table's values come from its log or manifests, and go into the local copy as columns. Folders count only for plain files, where Hive's name for null is a null. A Delta partition stays a string, so that datasets which keep one still take batches.

**Test.** `test_a_kept_partition_has_the_tables_value`, `test_a_folder_above_a_table_is_none_of_its_columns_and_a_partition_is_text`.
