# `--if-changed` acknowledged what was not stored

**Found by.** Independent checks of storage and of inputs.

**How it showed.** It exited with 0 for the same files with another `--first-id` or in another order, for a matrix that was written through
a map on a tmpfs, and for a batch with no good copy.

**Cause.** The stamp left out options, sorted the paths, and trusted times that a tmpfs does not keep. The copies were taken on the
catalog's word.

**Fix.** The stamp has every field of `Reading`, the first id, the limit on rejects, and the paths in order. Files in memory have no stamp,
and others are synced first. The batch's holders read it back before the answer.

**Test.** The last three tests in `tests/cluster/catalog/test_admission.py`.

**Cost.** Each skipped feed costs a read of its batch on the nodes' disks. The stamps of earlier releases no longer match, so those feeds
are read for as long as their batches stay.
