# Five hosts in three racks stopped when a rack of two was lost

**Found by** the fault check.

**How it showed.** Every command exited with 7 until the two hosts were written off.

**Cause.** A restore must work on the two hosts that are left when all three members of etcd are lost. So any two silent hosts of five might be running a catalog.

**Fix.** That holds only for the two spares, which are in different racks. A member of three *pledges* to begin no restored catalog until three hosts have joined, and three may then go on without it and one other.
The pledge is on its disk before it is in the catalog, and stays there longer. A host of an earlier release makes none, and is treated as before.

An independent check then added a rack of two to three hosts. That rack has both spares, and its loss stopped the cluster as before. Spares that share a rack now pledge too, so a restore on those two alone needs a person's word. The model already let any hosts pledge.

**What did not work.** A majority on both sides would make the restore on the two spares need a person's word, and lose the guard for members that were only cut off. Relying on `needs_a_person` is unsound, since that goes by the restoring host's file.
Four hosts in three racks cannot be helped. The rack of two has a member and a spare, which is just what a restore has after the other two are lost, and each side sees the same in both cases.

**Test.** `test_five_hosts_go_on_without_a_rack_of_two` and `test_five_hosts_go_on_without_a_rack_of_two_that_has_no_member` in `tests/cluster/repair/test_racks.py`. `test_a_rack_of_two_that_was_only_cut_off_begins_no_catalog_beside_the_other_three` in `tests/cluster/restore/test_cut_off_members.py` and `has_split_with_pledges` in `test_exclusion_model.py` guard the other side.

**Cost.** One more field in a host's note, and one key for each member. After a restore of five hosts without two members, the catalog may wait for a node on each of the other three.

**Six hosts.** They go on without a rack of two control hosts, but a restart of one of the other four then leaves `DOUBT` until `etcd write-off`. We staged that in network namespaces, and it cannot be helped.
Three of six may begin a restored catalog. The rack and the restarted host may be those three, if that host has come back with an old disk, and the others see the same in both cases. To ask for four would stop a restore after the loss of all three members.
