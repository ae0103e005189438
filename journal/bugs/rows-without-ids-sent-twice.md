# A folder without ids counted twice once it had gained a file

**Found by.** An independent check of inputs.

**How it showed.** A late part arrived, and the same `ingest` was run again. The job had each earlier row twice.

**Cause.** Only whole batches of equal size were compared.

**Fix.** The record of a batch without ids has a digest of each of its 16 largest files, and of its first row. An input is refused if it has
one of those files, if one of its files is a whole batch, or if it begins with a whole batch.

**What did not work.** Comparing single rows was weighed, and is unsound: two transactions may have one vector, as a bot's do.

A check of the first fix found two faults. It refused a whole feed because a file of one row, a standing order, had the vector of the day
before. So the mark of up to 1,000 rows covers their kept values too. And it missed rows that were added at the top, and a late file amid
those of an earlier release's batch. So the end of the input is tried as well, and for such a batch, sets of the input's files.

**Test.** `test_rows_without_ids_are_not_added_again_with_more_or_fewer_files_or_rows` in `tests/cluster/catalog/test_admission.py`.

**Cost.** Up to 350 bytes in such a record. Rows that are cut into other files and mixed with new ones are still not known again.

**Since then,** a cluster [refuses rows without a declared identity](../designs/declared-identity.md), and that rule has replaced the tests named here.
