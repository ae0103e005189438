# Repeated keys were accepted

**How it showed.** A row that was delivered twice was its own neighbour, which hid an outlier. The same keyed rows in another order became a second batch.

**Cause.** Rows with keys are numbered, so the job's check of ids saw nothing. A batch's digest covers those numbers, and so the order.

**Fix.** `io/keys.py` sorts the keys' hashes in the temporary folder, and compares the keys of any that repeat. Every input is checked as it is opened, and by `verify`. Across batches the coordinator checks, before a job starts: only a job has a fixed set of batches, and a check at `ingest` would read the whole dataset for every slice. A batch also records a digest of its keys and vectors that ignores their order, by which `ingest` knows it again. The older digest still gives the ids, so none has changed.

**Test.** `test_a_repeated_key_is_refused`, `test_a_key_that_two_files_share_is_refused_before_any_worker_starts`, `test_a_key_is_refused_twice_in_a_batch_and_fails_a_job_if_two_batches_have_it`, `test_keyed_rows_in_another_order_are_the_same_batch`.

**Cost.** Keys are read once more, and at `ingest` so are their vectors. A job on several keyed batches stays queued while one machine reads all their kept files, and fails if one is lost. A batch's record has two new fields.

**Earlier batches.** Their records do not name a key, so they went unchecked, while a column that was the key of one batch was held to be the key of all. Each batch now counts by its own record. An earlier one may have a key if its rows are numbered and its first kept column has a key's type. If that column repeats, the batches concerned are read whole: only with a key does a batch's digest differ from that of its shards. So an earlier batch without ids, whose first kept column is text that repeats, costs each job that read. Tests: `test_batches_whose_records_do_not_name_their_key_are_checked_for_repeats`, `test_a_batch_that_only_keeps_the_key_is_refused_or_if_it_is_there_already_checked`.

**At scale.** Hashing and sorting 105 million keys of 18 bytes took 4 s of one core and 0.2 GiB; 1.2 billion would take an estimated 47 s, beside fetching and decoding them, and 9.6 GB of disk. The coordinator puts that on its node's disk, since the temporary folder may be in memory, and turns to the temporary folder only if that fails. Up to two million keys need no disk. A new coordinator begins the check again.
