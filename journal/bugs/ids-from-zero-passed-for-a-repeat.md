# Ids from 0 were acknowledged, and never stored

**Found by.** An independent check of inputs.

**How it showed.** A table without ids was ingested, and then again with ids 0, 1, 2 and so on. That exited with 0, and no job had any of
those ids.

**Cause.** A digest is taken before the rows' numbers get their offset, so both had the same.

**Fix.** A repeated ingest reads the ids of the batch's first shard, and is refused unless they start where its own would. A `--first-id`
whose rows would pass 2^64 is refused too: they had wrapped round to 0.

**What did not work.** The first try compared only the shard's first id. A shard leads with a sample of its rows, so that need not be the
least.

**Test.** `test_rows_with_ids_and_rows_without_share_no_dataset` in `tests/cluster/catalog/test_admission.py`.

**Cost.** One more read in a repeated ingest.

**Since then,** a cluster [refuses rows without a declared identity](../designs/declared-identity.md), and that rule has replaced the tests named here.
