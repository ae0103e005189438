# A dead disk under a running node counted as a copy for ever

**How it showed.** A disk died, turned read-only or was emptied while its node ran on. `status` said that every file was on two
hosts, nothing was repaired, and one crash then lost an acknowledged batch. An ingest acknowledged shards that had vanished from both holders.

**Cause.** A copy counted while its node's lease lived, and nothing tied that lease to the disk. Each pass of maintenance ended at
its first error, which came before the step that owns up to lost copies, and before the one that sends out last copies.

**Fix.** A node is a member only while its disk proves itself (`storage/proof.py`). Each second it reads back the note that it last wrote,
checks that `files/` is the same folder, overwrites the note, and syncs it. On an error, another note, or [a stall](stuck-disk-hangs.md), it leaves the members.
Acknowledgements, commits, repair, the scheduler, `drain` and `status` already go by membership, so none of them needed a second rule.

- Out of the members, it runs no maintenance and refuses writes, so it deletes nothing. It says why under `members/failing/`, for `status` and the metrics.
- It still serves reads that name a checksum. Readers try it last, and one member fetches from it whatever has no other holder (`storage/rescue.py`).
  It is not asked to send those itself, since its threads and its log may be stuck on the same disk.
- After three good proofs it reconciles its disk and joins with a new incarnation, which voids all that it confirmed before.
- The note is written in place and lack of room is no fault, so a full disk still counts. If every disk stalls, all leave, nothing is struck or deleted, and all return.
- An ingest has its holders list its files before it records them, and again at the last moment, as [a commit does](vanished-before-commit.md). That covers files that vanish alone.
- One file that cannot be deleted or repaired no longer ends a pass, and an unreadable last copy stays listed.

**Test.** In `tests/cluster/repair/test_failing_disks.py`: `test_the_files_of_a_disk_that_dies_under_its_node_are_rebuilt_and_status_says_why`,
`test_a_read_only_disk_counts_for_nothing_but_gives_up_its_last_copies_and_comes_back`, `test_an_ingest_does_not_acknowledge_copies_that_vanished_under_running_nodes`,
`test_a_job_does_not_commit_copies_that_vanished_under_a_running_node`, `test_a_stall_of_every_disk_at_once_loses_nothing` and `test_a_full_disk_still_counts`.

**Cost.** One small synced write each second on each node, and two listings for each holder of an ingest. A node with a failing disk runs no tasks, and one error
costs it its worker and some seconds. There is a new file, `NODE_DIR/proof`, and a new key, which older releases pass over. A disk that dies within the second
before a record still counts, as a node does that dies then.
