# The nightly script never recovered from full disks

**How it showed.** It ended at its ingest with exit 9, night after night. Nor did it ever ingest the feed of a night that had failed.

**Cause.** It dropped and deleted only after an ingest and a job had succeeded, and looked only at the day's feed.

**Fix.** It deletes and drops first, and retries on exit 9 while the nodes free their disks. It then ingests each feed of the last 30 days
that is not yet a batch.

**Test.** `tests/cluster/night/test_nightly.py`, which runs the script as it is printed.
