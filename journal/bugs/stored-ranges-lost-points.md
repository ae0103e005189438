# Overlapping ranges that release 0.4 stored lost their points

**Found by** testers of ba6d3ef2.

**How it showed.** 0.4 ingested two feeds with `--first-id 1000`. After the upgrade, `--on-repeat first` committed without the second.

**Cause.** Such a record has an ordinal and no `first_id`, so it passed for one of 0.5 with ids of its own.

**Fix.** `Batch.decode` derives `has_row_numbers` from what each release wrote, for records and labels alike. Stored uint64 ids count as numbers unless the record disproves that.

**What did not work.** Believing 0.4's `has_own_ids`. It is also true of a matrix file with `--first-id`.

**Test.** `test_a_record_tells_whether_its_ids_may_be_row_numbers` in `tests/cluster/catalog/test_stored_identities.py`, on the records of the stored clusters, and the seeded deliveries.

**Cost.** A correction of uint64 ids that 0.3 stored, or 0.4 without kept columns, now fails the job until one of the two batches is dropped.
