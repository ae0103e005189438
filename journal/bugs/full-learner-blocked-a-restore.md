# A host with a full disk blocked a restore

**Found by** an independent check of the operator's tools.

**How it showed.** After a restore etcd had one voter, and no node joined.

**Cause.** etcd takes one learner at a time. The full host took that seat before it wrote anything, could not start, and kept it.

**Fix.** A host with under 70 MB free does not join, and gives up a learner's seat. A voter keeps its seat.

**Test.** `test_a_host_without_room_neither_takes_nor_keeps_the_only_seat_for_a_learner`.

**Cost.** A host with under 70 MB free cannot become a member of etcd until it has room.
