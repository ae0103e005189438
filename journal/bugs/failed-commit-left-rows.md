# A run that failed in its commit left its rows

**How it showed.** A full disk or an interrupt at the write of the report left every file in `OUT`, and the disk full.

**Cause.** Only the errors that the commit raised itself made it delete them.

**Fix.** After any error the run looks whether its manifest got there. If not, it settles its own probe as swept, so that a write still on
its way cannot count, and deletes its files.

**Test.** `test_a_commit_that_is_broken_off_deletes_its_rows` and `test_a_commit_that_is_broken_off_after_its_write_stands`.
