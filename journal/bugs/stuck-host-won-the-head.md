# A host with a stuck disk won Ray's head, and never started it

**How it showed.** One host's disk was frozen, and the head was killed on another. The frozen host won the election. No node had a worker until the disk thawed, and `run` exited with 7.

**Cause.** The supervisor logged its win before it started the head, and its log is on the data disk if `kestrel node` or `kestrel up` started it. Another thread went on renewing its lease.

**Fix.** The supervisor hands its lines to a thread that writes them. The log stays on the disk, where it outlasts a reboot. In the same case the frozen host won again, and the job committed.

**Test.** `test_a_host_whose_log_cannot_be_written_still_starts_the_head_that_it_has_won` in `tests/cluster/etcd/test_half_alive.py`.

**Cost.** Lines wait in memory while the disk is stuck, and a supervisor that is killed loses those that are waiting.
A supervisor whose log is stuck stops its children on SIGTERM, but does not exit until the log drains.
