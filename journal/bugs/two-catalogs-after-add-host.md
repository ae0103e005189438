# Two catalogs both acknowledged after `add-host`

**Found by** two independent readings, and then shown by an independent check of partitions.

**How it showed.** A sixth host was added to five. Two control hosts were cut off, and the catalog was restored there. It began with 2 hosts of 5, while the old one went on with 4 of 6.
And a client whose file still had three hosts asked nobody, so the old catalog acknowledged its batch.

**Cause.** Each process sized its quorum by its own file.

**Fix.** Taking the size from the topology is not enough: a host that is cut off does not hear that the cluster grew, and hosts can be added on the restored side alone.
So each control host notes the hosts that it counts by, and then tells the catalog how many. A restored catalog counts only those hosts. A catalog goes on only if it may at every size
from the smallest that a suspect has told it. Asking that of every size that the cluster ever had would be simpler, but a large cluster would then stay as fragile as one of five.

A backup has the sizes of its own day, which at first left a grown cluster in doubt after its restore. The other control hosts now note who was up to date, and tell the restored catalog.

Hosts that were *off* during both `add-host` and a restore begin nothing by themselves if their file has four hosts or more: a restarted host brings itself to a restored catalog as written off.

A restore from a file of three does not know of added control hosts, to which etcd's members may have moved. Once a node remembers them, the restored catalog takes them for suspects.

Until that node had joined, such a catalog [still answered some commands](restore-by-a-file-of-three.md).

**Test.** `test_hosts_with_the_old_file_begin_no_catalog_beside_one_that_can_go_on` in `tests/cluster/restore/test_grown_cluster.py`, and `has_split_while_growing` in `test_exclusion_model.py`.

**Cost.** The quorums count retired hosts even if they were taken out of the file. A command on a cluster of three makes two more reads of etcd.
