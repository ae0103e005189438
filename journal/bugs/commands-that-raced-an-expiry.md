# An ingest or an expiry that raced an expiry exited with 5

**Found by** an independent check, as a lead.

**How it showed.** A repeated ingest, or a second `expire`, said that a batch or its files did not exist.

**Cause.** Both looked a batch up twice, and took its absence the second time for the fault of the user.

**Fix.** `expire` drops exactly the batches that it listed, and so none that has taken a name since. The ingest starts again, as one that came after the drop.

**Test.** The two tests of an overtaken command in `tests/cluster/catalog/test_many_batches.py`.

**Cost.** Two expiries may both print a batch as dropped.
