# Full disks forgot the hosts that were added

**Found by** an independent check of the operator's tools.

**How it showed.** Hosts were added while the old disks were full. A backup from before that was restored while the new hosts were off, and a job committed on 400 of 800 acknowledged points.

**Cause.** A node logged its failure to save the list of hosts, and did not try again until the list changed.

**Fix.** A node keeps the blocks for the next list in `topology.next`, so a full disk takes it. If that fails, it tries each second. The notes of removals had the same mistake, and are now tried again too.
Labels, the witness, write-offs and markers of restores were already tried again. Nothing can be remembered if every old disk refuses every write until the restore.

**Test.** The first two in `tests/cluster/host/test_full_disks.py`, and `test_a_note_that_the_disk_refused_is_written_later`.

**Cost.** One more small file in each node's folder, and a write each second while the disk refuses it. Their time was not measured.
