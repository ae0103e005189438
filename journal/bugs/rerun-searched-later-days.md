# The rerun of an earlier day searched later days too

**Found by** an independent check of the nightly work.

**How it showed.** Day 30 was run again after night 31. Its job was replaced by one over 31 days, and its worst fraud left the list.

**Cause.** A job took every live batch, so `--afresh` called it out of date because of a later day, or because its oldest had expired.

**Fix.** `run` takes `--since` and `--until`, and the script gives both. See [the design](../designs/a-nights-days.md).
A second check found two gaps in the first fix. Tomorrow's night was allowed, but did not count as the latest. And a plain `run` passed
over other days for the same id. The job's record now has its `days`, and others exit with 4.

**Test.** `test_a_missed_day_is_listed_and_no_wrong_or_repeated_day_changes_anything` in `tests/cluster/night/test_nightly.py`;
`test_a_job_of_some_days_outlasts_later_days_and_the_expiry_of_its_oldest` in `tests/cluster/jobs/test_afresh.py`.

**Cost.** A job that leaves some batches out names the others in its pin. A day whose job has expired cannot be run again by the script.
