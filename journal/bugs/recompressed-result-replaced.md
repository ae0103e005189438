# Another job replaced a result whose files were all there

**Found by** an independent check of tables and buckets.

**How it showed.** A result's files were written again with another compression. A job with other input then deleted them, with exit 0.

**Cause.** A file of another size counted as lost, and any job may replace a result that has lost all its files.

**Fix.** That is so only if none of their names is left.

**Test.** `test_another_job_leaves_a_result_whose_files_were_written_again` in `tests/lake/test_locations.py`.

**Cost.** None.
