# A feed that had been emptied passed for one without rows

**Found by.** An independent check of the nightly script. A later check found the feed that is cleared while it is read.

**How it showed.** A withdrawn feed was written again with no rows. `ingest` exited with 0, and its old batch stayed in the window. So it
did if a feed's files were removed during the ingest.

**Cause.** Emptiness was asked only after an error, and without a look at the catalog.

**Fix.** A feed counts as empty only if it was so before it was read, too. If a batch has its name, `ingest` exits with 4.

**Test.** `test_a_feed_without_rows_is_no_success_if_it_had_some` in `tests/cluster/catalog/test_admission.py`.

**Cost.** One more listing, and one footer, for each feed.
