# A restore locked out the nodes of a catalog that had been founded anew

**Found by** an independent check of restores.

**How it showed.** The control hosts were emptied, etcd was founded again, and a batch was acknowledged. After a restore, its holders said "belongs to another catalog" for good.

**Cause.** A node's folder was tied to the first catalog that it had joined.

**Fix.** A node joins a restored catalog that is waiting for it, if its copy of the topology shows that its disk is this cluster's. Its files become orphans.
A folder that only an earlier release has used has no such copy, and is still refused.

**Test.** `test_a_restore_takes_in_the_nodes_of_a_catalog_that_was_founded_anew` in `tests/cluster/restore/test_replaced_catalog.py`.

**Cost.** None.
