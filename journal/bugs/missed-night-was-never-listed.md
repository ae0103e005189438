# The cards of a missed night were never listed

**Found by** an independent check of the nightly work.

**How it showed.** The next night ingested the missed feed and scored its fraud highest of all, but no file listed the card.

**Cause.** The script listed only the batches of its own day.

**Fix.** It also lists each day of the window that has no list, or whose feed was ingested after its list. It notes the latter in a hidden
file before the ingest, so a failure in between loses nothing. The files' times would not do, since a late part may arrive between the
ingest and the list. Nor would what `ingest` prints, which is "already has" on a retry.

**Test.** `test_a_missed_day_is_listed_and_no_wrong_or_repeated_day_changes_anything` in `tests/cluster/night/test_nightly.py`.

**Cost.** One more `outliers` for each such day. The lists must stay in `/reports` for 30 days.
