# A batch in microseconds made results with a far time in milliseconds unreadable

**Found by** an independent check of the day's fixes to feeds and lists.

**How it showed.** One batch had 2^63 - 1 ms for "never". A later one in microseconds was acknowledged, and no later result could be listed or exported.

**Cause.** A finer unit counted as wider by the types alone, but it ends sooner.

**What did not work.** The first fix looked once, before the upload. A later check sent the two batches at once, and both were acknowledged, whichever came first. An adoption did not look at all.

**Fix.** It is one of `admission.objections`, so ingest and adoption share it, and it is asked again at the commit. The first batch in a finer unit has the stored kept columns cast to it, and is recorded only if no batch has come since. A batch in a coarser unit than the dataset's has its own cast.

**Test.** `test_finer_times_are_refused_while_a_batch_has_one_that_they_cannot_hold` and the two tests after it in `tests/cluster/storage/test_feed_types.py`, and `tests/cluster/restore/test_adopted_times.py`.

**Cost.** That one ingest or adoption reads all the dataset's kept columns, so it needs a holder of each. It tries its commit again for each batch that lands meanwhile. An orphan that clashes needs a drop or a discard, like one of another type.
