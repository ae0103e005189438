# Spectral methods refused the graph of a radius

**Found by** an independent check of the clients and connectors.

**How it showed.** scikit-learn refused `within(...).to_sparse()`, and took `knn(...).to_sparse()`.

**Cause.** A `csr_array` keeps the int64 indices that it is given.

**Fix.** They are int32 where that fits.

**Test.** `test_scikit_learns_spectral_methods_can_take_a_radius_graph` in `tests/lake/test_unusual_requests.py`.

**Cost.** One copy of the indices.
