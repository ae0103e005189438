# A deletion by an earlier release looks just like damage (open)

**How it showed.** In two ways. A batch that an earlier release sealed was deleted from the disks when its manifest and its records were all
taken out of etcd. And what this release had sealed, and an earlier one then deleted or purged, stayed as an orphan, and `run` refused its dataset or its id.

**Cause.** An earlier release deletes by removing those very keys, and leaves no tombstone. So the collector goes by who sealed the folder: see
[bug-missing-key-deletes-a-batch.md](bug-missing-key-deletes-a-batch.md).

**Fix.** None yet. Writing `sealed/F` for the old folders would mend the first, and spread the second to every folder for as long as any
old client or node runs. That has to wait for a way to know that none does. The second is the safe side: it costs a `kestrel orphans discard`.

**Test.** `test_a_batch_of_an_earlier_release_outlasts_the_loss_of_all_its_keys` and `test_a_batch_that_an_earlier_release_purges_holds_up_no_job`,
in `tests/data/test_collection.py`, are expected to fail.
