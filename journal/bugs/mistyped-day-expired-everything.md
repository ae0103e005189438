# A mistyped day deleted every batch and result

**Found by** an independent check of the nightly work, and a reading of the code.

**How it showed.** The nightly script, given a day two months too late, failed only after `expire` had emptied the dataset. `expire` could also
delete another dataset's job that had just taken an old one's id. And where summer time skips midnight, the script failed for that day.

**Cause.** Nothing checked the day, and `expire` deleted by name. `date` counted from a local midnight that did not exist.

**Fix.** The script refuses a wrong day before it changes anything, and counts days in UTC. `expire` refuses to drop every dated batch
without `--allow-empty`, and deletes only the very job that it judged. See [the design](../designs/a-nights-days.md).

**Test.** `test_a_missed_day_is_listed_and_no_wrong_or_repeated_day_changes_anything` in `tests/cluster/night/test_nightly.py`, with the test after it;
`test_expire_deletes_no_job_that_has_taken_an_old_ones_id_and_empties_no_dataset_unasked` in `tests/cluster/jobs/test_afresh.py`.

**Cost.** A night without a feed no longer expires anything.
