# A change that was undone gave rows other cards on Ray

**Found by** testers of ba6d3ef2.

**How it showed.** A file was overwritten behind a gateway and restored before the job ended. Every row had another's card, with exit 0.

**Cause.** The kept columns' bytes were hashed before and after the job, but their values came from a third read.

**Fix.** `store.ReadLog` hashes each range that the values are read from, and those ranges are read again at the end.

**What did not work.** Hashing the decoded values was dropped on paper: the bytes under a null need not be the same twice.

**Test.** `test_kept_values_that_were_changed_only_while_they_were_read_fail_the_job` in `tests/lake/test_ray.py`.

**Cost.** The driver reads a bucket's kept columns once more.
