# A corrected batch with null keys was taken for a repeat

**How it showed.** Two rows with null keys swapped their vectors, and so each vector had the other's kept values. `ingest` said that it had the batch already.

**Cause.** A null is no key, so several rows may have one, as rows of a table without keys do. But a batch is known by its keys with their vectors, and its kept values are compared in the order of their keys. Among nulls, nothing tied a value to its vector.

**Fix.** If the rows are not in their first order, and those with null or empty keys differ in a kept column, `ingest` exits with a conflict.

**Test.** `test_rows_without_keys_that_swap_their_kept_values_are_not_the_same_batch`.

**Cost.** Such a batch can be repeated only in the order in which it was first ingested.
