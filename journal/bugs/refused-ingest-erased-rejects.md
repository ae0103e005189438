# A refused ingest erased the list of rejects

**Found by.** An independent check of inputs.

**How it showed.** A mended feed was refused with exit 4, and the stored batch's three bad rows were no longer listed.

**Cause.** The list was replaced before the batch was admitted.

**Fix.** During an ingest the file holds the earlier list and the new one. Success leaves the new, and a refusal the earlier. Writing it
only after the commit was rejected: a kill in between would leave rows neither stored nor listed, and `--if-changed` would not read the feed
again.

**Test.** `test_an_ingest_that_is_refused_or_killed_leaves_the_stored_batchs_rejects_listed` in `tests/cluster/storage/test_rejects.py`.

**Cost.** One more small write. An ingest that is killed, or cannot reach the cluster, leaves both lists.
