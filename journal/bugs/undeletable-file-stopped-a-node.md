# One file that could not be deleted stopped a node

**Found by** an independent check of storage.

**How it showed.** No later garbage left that disk, and after a restart the node never joined.

**Cause.** The error ended the collector's pass, which a node also makes before it joins.

**Fix.** The collector logs it once, goes on, and tries again in its next pass. Labels, marks and notes of removals that cannot be deleted are passed over too.

**Test.** `test_an_undeletable_file_keeps_no_other_garbage_and_its_node_joins` in `tests/cluster/repair/test_stubborn_disks.py`.

**Cost.** None.
