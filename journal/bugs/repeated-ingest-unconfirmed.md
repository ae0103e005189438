# A repeated ingest said "stored on two hosts" of a batch that no disk had

**How it showed.** A batch was dropped and collected, one of its holders was switched off, and an older backup was restored. Ingesting the points again exited with 0.

**Cause.** It trusted the catalog's list of holders. A holder that is off never says what it lacks.

**Fix.** A repeated ingest has the holders read every file through (`storage/confirmation.py`). Where only one host has a good copy it has a second made, and lists it by the
rules of repair. Where none has, it makes the file again from its own input. A node first stores those bytes under a scratch name, and only if their checksum is the manifest's
do they take the file's name. So the batch keeps its place, and the results that read its kept columns are whole again.
Points that come in another order give other bytes: then it exits with 10, or with 7 if a holder that is down may yet have a copy. The message gives the remedy: drop the batch, and ingest it again.

**Test.** `test_a_repeated_ingest_makes_the_copy_that_is_lacking_and_fails_if_none_can_be_read` and `test_a_repeated_ingest_stores_again_what_no_disk_has` in `tests/cluster/repair/test_failing_disks.py`.

**Cost.** The nodes read both copies of the batch. A file that is made again is sent twice.
