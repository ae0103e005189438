# One replayed feed stopped every night of its window

**Found by** an independent check of the nightly script.

**How it showed.** With 20,001 repeated rows in the window, every job failed in spite of `--on-repeat first`, for up to 30 days.

**Cause.** The report listed each row that was left out, and had to fit in one request to etcd. So the search gave up at 20,000.

**Fix.** The rows are bitmaps in a file of the result, and the report lists only the first 20,000. See [the design](../designs/any-number-of-repeats.md).

**Test.** `test_replayed_days_count_once_for_every_reader` in `tests/cluster/jobs/test_many_repeats.py`.

**Cost.** A result with over 20,000 repeats has one more file. Earlier releases fail on any read of it that needs its batches.
