# A full host, or one that died as a learner, held up a restore

**Found by** a reading, as leads.

**How it showed.** `restore` chose a host without room as a member, though a spare had some, and exited with 7 after two minutes. If a host died just after it had taken the learner's seat, etcd kept one voter, and no node joined.

**Cause.** The hosts' reports said nothing of their room. etcd takes one learner at a time, and only its own host ever removed one.

**Fix.** A host without room is chosen only if there is no other. So is a drained one, which an independent check saw chosen before a spare (the last test of `test_cold_start.py`). A host that waits to join removes a learner whose host has been silent for ten seconds.

**Test.** The last two tests of `tests/cluster/host/test_full_disks.py`.

**Cost.** A learner that was only cut off copies the database again.
