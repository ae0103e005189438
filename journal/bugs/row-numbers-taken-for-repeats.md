# `--on-repeat first` lost distinct points of matrices without ids

**Found by** an independent check, as a lead.

**How it showed.** Two `.npy` files without `--first-id` both have the ids 0, 1, 2 and so on. The job left out the second, and exited with 0.

**Cause.** Nothing recorded that those ids were only the rows' numbers.

**Fix.** A batch's record says so. Such a row is a repeat only if its vector is the same too. Otherwise the job fails, and names the remedy.

**What did not work.** Inferring it from `has_own_ids`, which is true for every matrix.

**Test.** `test_rows_that_share_only_their_numbers_are_no_repeats` in `tests/cluster/jobs/test_many_repeats.py`.

**Cost.** One new field. Batches that an earlier release ingested lack it, and are not checked.
