# Without etcd, a host that came back with an empty disk counted as a holder

**Found by** a tester of the changes to repair.

**How it showed.** Two members of etcd were destroyed, and started again with empty disks, as a restore asks. The files that they had shared with a third host were not copied when that one was lost, and a fourth loss destroyed a batch.

**Cause.** A node that answers that it does not serve was taken to be leaving the members. Without etcd it never leaves them, and cannot strike its lost copies.

**Fix.** A node that has been found lost stays so until it serves again, which it does only after it has owned up to its disk.

**Test.** `test_a_lost_node_that_answers_but_does_not_serve_stays_lost` in `tests/cluster/repair/test_sending.py`.

**Cost.** A node that returns whole while etcd is down gets spare copies made for it. One that is back within three seconds is never found lost.
