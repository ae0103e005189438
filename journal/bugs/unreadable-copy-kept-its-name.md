# A copy whose footer could not be read was never replaced

**Found by** an independent reading of the store.

**How it showed.** A durable write failed for as long as a file of that name gave an error. In a cluster of two hosts, that file stayed on one for good.

**Cause.** The store refuses to put other bytes under a name, and could not tell which bytes these were.

**Fix.** It moves the file to the quarantine, unless the error says only that the process is short of memory or descriptors.

**Test.** `test_a_durable_copy_takes_the_place_of_one_that_cannot_be_read` in `tests/test_store.py`.

**Cost.** None.
