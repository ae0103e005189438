# A feed that Spark was still committing was read in part

**Found by** an independent reading of the code, as a lead, which a test then showed.

**How it showed.** The parts that had left `_temporary` were read, and the others passed over.

**Cause.** Names with an underscore are skipped, and only the logs of the streaming sink and of Databricks were known.

**Fix.** A folder with `_temporary/0` is refused while it has no `_SUCCESS`. With one, it is refused if a finished task's files wait there, as in an append. An append by version 2 of Hadoop's committer, beside an older `_SUCCESS`, leaves just what a killed attempt does, and is not seen.

**What an independent check of the fix found.** Yesterday's partition was refused while today's was appended. Where only some partitions are read, only their drafts now count.

**Test.** `test_a_folder_that_spark_is_still_committing_is_refused` in `tests/lake/test_locations.py`.

**Cost.** A folder that a failed write left needs its `_temporary` removed.
