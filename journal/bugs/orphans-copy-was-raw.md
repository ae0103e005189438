# `orphans copy` changed negative ids, and could not be ingested

**Found by.** An independent check of restores.

**How it showed.** The copy of a batch had 18446744073709551615 for -1. With kept columns, `ingest` refused the copy.

**Cause.** It wrote the stores' own files.

**Fix.** The copy has the ids in their own type and the kept columns beside the vectors, and lacks the numbers that Kestrel gave. Without a
label, ids of 2^63 or more are in doubt, and the command exits with 4 once it has written the files.

**What did not work.** The first try put the columns side by side by position. A shard has its rows in another order than its kept file.

**Test.** `test_the_copy_of_a_batch_is_what_was_sent` in `tests/cluster/restore/test_as_it_was.py`.

**Cost.** Each file is written twice.
