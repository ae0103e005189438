# A job of queries gave a malformed matrix

**Found by** testers of ba6d3ef2.

**How it showed.** `to_sparse()` gave a square matrix with columns beyond its shape, or raised. `to_numpy()` raised if there were no more queries than k.

**Cause.** Both took the queries for the points.

**Fix.** The lists are sized by the points, and `point_ids` is read from the batches that were searched. If one has been dropped, `to_numpy()` still gives the lists, and `to_sparse()` says why it cannot.

**Test.** `test_a_job_of_queries_is_read_as_matrices` in `tests/cluster/storage/test_results_in_python.py`.

**Cost.** `to_numpy()` fetches 8 bytes for each point that was searched.
