# The marker of a folder in a bucket was taken for a Parquet file

**How it showed.** An input that held folders such as `monday.parquet/`, as Spark names them, ended with "Is a directory" if their markers were there.

**Cause.** The client lists the empty object `monday.parquet/` without its slash.

**Fix.** An empty entry is left out if no object has that very name. An empty file is still refused.

**Test.** `test_the_markers_of_folders_in_a_bucket_are_not_files`.
