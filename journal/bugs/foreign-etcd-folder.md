# Another cluster's folder passed for a restore

**How it showed.** A spare host came up with the `HOST_DIR` of a cluster that was founded later, and all three members set the live catalog aside.

**Cause.** A generation is a time of day, and neither the note beside etcd's data nor the marker of a restore named its cluster.

**Fix.** Both now do, and another cluster's count as none. For a note of an earlier release, the keys in the database say whose it is. The foreign data is moved aside, and not deleted. A marker that an earlier release left is empty. If the foreign data is of that very restore, the supervisor signs the marker as that cluster's when it starts.

For the folder of a host that was no member, see [bug-foreign-empty-marker.md](foreign-empty-marker.md).

**Test.** `test_the_folder_of_another_cluster_is_not_taken_for_a_restore`, in `tests/cluster/etcd/test_half_alive.py`.

**Cost.** The note has a fifth field, and a marker has contents. Earlier releases pass over both.
