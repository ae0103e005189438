# Two more ways for two catalogs to acknowledge

**Found by** an independent reading of the rules for restores, and then shown by partitions.

**How it showed.** Six hosts were split in two, and each side restored. The second restore should wait for a person, but did not if its file had a seventh host that had never started. And a restore on one host of three, which rightly stayed in doubt after two hosts were added, began by itself when it was repeated. Both times two catalogs acknowledged different batches of one name.

**Cause.** The restore judged by its own file whether the cluster was small, while the hosts that gave up the others judged by theirs. And a repeat may leave out what the last restore did, but the last one's list meant nothing, having been made among three hosts.

**Fix.** A restore now records only that it left out a spare. Whether that matters is decided by the one count that also gives up the other hosts. A repeat reads the list through the same function as everyone else.

**What did not work.** The smallest of the sizes that the restore can see was dropped on paper: stopped hosts tell none, and a backup's may be from before the cluster grew. The models had missed both faults, since they check the pure rules, and not who passes which size.

**A third way** was shown next. A member had pledged, and was put back on `91b70f1`, which rewrote its note and left the pledge in the catalog. A pledge now counts only if it has the revision of its host's write-offs. That cannot make an earlier release keep a pledge that it has not yet overwritten, so the manual says that an upgrade goes one way.

**Test.** `test_a_pledge_is_void_once_its_host_has_written_without_it`, `test_a_longer_file_does_not_spare_a_restore_its_persons_word` and `test_a_restore_among_three_hosts_does_not_speak_for_its_repeat_among_five`.

**Cost.** Such a restore waits for `etcd write-off`. In a large cluster, a host of `91b70f1` leaves it to an upgraded one to begin a catalog that left out a spare.
