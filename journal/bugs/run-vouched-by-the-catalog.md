# `run` exited with 0 over a result that could not be read

**Found by** an independent check of lost results, and a reading of the code.

**How it showed.** Both copies of a file were corrupt, and `export` said to repeat `run`. That said "had already committed". It did the same if
the holders were down and a batch had been dropped. For a result with an earlier definition of scores, it blamed a sound batch.

**Cause.** `run` and the remake's commit believed the catalog's lists of holders, which lag behind the disks. The last check looked only for
an empty list.

**Fix.** Both use the one check of copies, which reads them back. If no remake is possible, lost gives exit 10, and unknown exit 7, each
with the true obstacle. The kept columns, which lie in the batches, are read back too. Only the batches' shards are still judged by the catalog: the remake reads them anyway, and fails if it cannot.

**Test.** `test_run_vouches_only_for_a_result_that_the_nodes_read_back` in `tests/cluster/jobs/test_remake.py`.

**Cost.** A repeated `run` has the nodes read one copy of the result and its kept columns from their disks, so the client must reach them.
