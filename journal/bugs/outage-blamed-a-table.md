# A short outage, or a setting, was blamed on a Delta table

**Found by** an independent check of tables and buckets.

**How it showed.** A few seconds of 503 gave exit 3, which says not to retry. `AWS_REQUEST_PAYER=requester` did too, though files could be read with it.

**Cause.** Every error of the library counted as bad data. It also parses that variable itself, and wants a boolean.

**Fix.** `store.failure` words a failed request for both libraries. The setting is passed on as a boolean.

**Test.** `tests/lake/test_outages.py`.

**Cost.** None.
