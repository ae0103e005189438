# One damaged record could shorten a listing, change a retry, or stop a node's repairs

**How it showed.** Single records were damaged again, once [jobs checked theirs](damaged-record-believed.md).

| Damage | What followed |
|---|---|
| The key of a batch | `kestrel batches` and `kestrel datasets` left an acknowledged batch out, and exited with 0. |
| The pin of a failed or cancelled job | Its retry ran on the batches of the day, not on those that it was first given. |
| The report of a result | The purge of a dropped batch with kept columns raised. That ended each pass of maintenance on the node that purges, before it collected or repaired. |

**Cause.** Only a job's snapshot was checked against the manifests. A job that fails after a restore gives up its pin on purpose, and nothing told that from a loss.
And the purge had begun to read reports, without allowing for one that cannot be read.

**Fix.** Listings make the check that a job makes, and exit with 7 if it fails. A drop by name and an adoption do not, since they may be what mends the dataset.
A job that gives up its pin says so in its record, as `is_unpinned`, and the retry of any other job that has no pin is refused.
A report that cannot be read keeps its dataset's dropped batches with kept columns until its result is deleted, and the purge goes on to the rest.

**Test.** In `tests/cluster/catalog/test_damaged_records.py`: `test_no_listing_leaves_out_a_batch_for_a_damaged_record`, `test_a_job_that_has_lost_its_pin_does_not_take_other_batches`
and `test_a_damaged_report_keeps_its_datasets_kept_columns_and_holds_up_nothing_else`.

**Cost.** A listing also reads the keys of the manifests and the records of dropped batches, in the same request. One damaged dataset makes `kestrel datasets` fail as a whole.
A job's record has one more field. A job that gave up its pin before there was that field must be deleted before it is run again, as the message says. `6ea3dbd` never gave one up.
