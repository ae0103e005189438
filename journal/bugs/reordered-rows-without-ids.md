# Rows without ids were added twice if they came in another order

**How it showed.** A table with no column of ids was ingested, and then again with its rows in another order, as after a compaction or a rerun of the job that wrote it.
Both were acknowledged, and the next job committed with each point as its own nearest neighbour.

**Cause.** Such rows are numbered, each batch from an offset of its own, so no id repeats. The digest that [ignores the order](repeated-keys.md) was recorded only for batches with a key.

**Fix.** A numbered batch without a key records that digest too, of its vectors alone. `ingest` refuses a match in another order with exit 4.
It does not call it the same batch, as it does with keys, since the stored numbers would not be those of the rows that were given.

The same rows were also added twice if `card` was their `--id-column` once, and only kept the other time. So the input is compared with each numbered batch of its size under that batch's key.

**Test.** `test_rows_without_ids_in_another_order_are_not_added_twice`, `test_the_same_rows_are_not_added_once_with_their_key_and_once_without`.

**Cost.** `ingest` reads such a table's vectors once more. The record has no new field.

**Not covered.** Batches of earlier releases lack the digest, and rows that only overlap cannot be told from true repeats. Give rows ids or keys.

**Since then,** a cluster [refuses rows without a declared identity](../designs/declared-identity.md), and that rule has replaced the tests named here.
