# Files that Spark had never committed were read as input

**How it showed.** Spark's streaming sink and Databricks leave the files of failed and replaced writes in the folder. Their rows became points, and the job succeeded.

**Cause.** Only `_spark_metadata`, or the `_committed_*` and `_started_*` markers, say which files count, and the lister skipped those as hidden.

**Fix.** `io/lake/spark.py` reads those logs, also from a partition or through a glob. A file that they do not count, a counted one that is gone from a folder that is read, and a log that cannot be parsed are each refused by name.
Naming the committed files themselves is the way out. A shell expands a glob into names too, so a disk file that is named, or reached by a link, is still refused if a readable log does not count it.
Beside Databricks' files, one without a write's number is another program's, and counts. A partition that has lost all its files is taken for one that was dropped. A folder with no log at all cannot be judged.

**Test.** `test_an_uncommitted_or_replaced_file_is_refused`, `test_a_commit_that_cannot_be_honoured_is_refused`, `test_an_uncommitted_file_is_refused_through_a_link_or_a_shells_glob` and `test_a_folder_of_just_the_committed_files_is_read`. Their logs are written by hand. A sink of Spark's own was read once; no folder of Databricks was.

**Cost.** The logs are read when the input is listed. A folder that is being written to may be refused until the write commits.
