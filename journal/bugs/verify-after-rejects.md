# `verify` rejected an export after `--reject-to`

**Found by** an independent check of the readers.

**How it showed.** A right export failed against the feeds that it was made from, and `score --points` refused them.

**Cause.** No report names the rows that an ingest left out.

**Fix.** If an export fails against its feeds, it is checked against their good rows, by the ingest's own rule. `verify` says how many it set aside. No batch can hold a bad row, so this hides no lost one.

**Test.** `test_an_export_is_checked_against_feeds_whose_bad_rows_were_left_out` in `tests/cluster/storage/test_readers_of_feeds.py`.

**Cost.** A failed first pass, and a temporary copy of each feed that has bad rows.
