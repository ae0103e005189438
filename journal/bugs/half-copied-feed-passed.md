# A half-copied feed passed

**Found by** testers of ba6d3ef2.

**How it showed.** The night listed part of a day with exit 0, once the old feeds that had `_SUCCESS` were removed, or when rsync kept its draft in `.rsync-partial/`.

**Cause.** The marker was demanded only if most folders that were still there had it. Drafts were sought only among files whose own names were hidden.

**Fix.** The reports remember that a feed had the marker. Any file that the reader would skip is a draft if it begins as Parquet, but for summaries of footers, a table's log and a filer's snapshots. A marker that is sent first, with the copy stopped between two files, still cannot be told from a whole feed.

**Test.** `test_the_marker_is_remembered_once_the_old_feeds_are_gone` in `tests/cluster/night/test_own_lists.py`, and `test_parquet_that_the_reader_would_skip_is_a_draft` in `tests/local/test_night_files.py`.

**Cost.** A writer that stops making the marker needs `marker = ""`. Drafts that a killed Spark task left behind must be removed or allowed.
