# Several costs grew with the square of the batches

**Found by** an independent check of many slices, and by reading.

**How it showed.** At 12,000 batches an adoption took 1.6 s for each orphan, and one share of an export made an entry in the log of etcd for each batch.

**Cause.** Each ingest read every record five times, each adoption twice, and each step of a drop once. Readers looked each folder up by itself. The purge searched each pin's list for each dropped batch, and `verify` all the notes on repeats for each file.

**Fix.** See [the design](../designs/many-batches.md).

**Test.** `test_an_ingest_reads_no_other_batch_and_still_knows_them_all` in `tests/cluster/catalog/test_many_batches.py`, and `bench/many_batches.py`.

**Cost.** New keys, which earlier releases pass over.
