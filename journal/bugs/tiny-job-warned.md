# A job of four points was warned of its replication

**How it showed.** Once, on a busy machine, `test_bad_rows_are_named_by_their_files` got "replication will end near 7.00" before its one line of error. The job had exchanged about a hundred bytes.

**Cause.** The report spares a job that exchanges under 1 MB, which is mostly headers. The warning of a running job did not.

**Fix.** Both have that threshold. The schedule decides as before.

**Test.** `a_job_that_is_mostly_headers_is_never_warned_of_its_limit`.
