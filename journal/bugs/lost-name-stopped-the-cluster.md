# One host whose name was gone stopped every command

**Found by** an independent check of the operator's tools.

**How it showed.** A control host was lost, and its name with it. Every command exited with 3, and no other host could restart.

**Cause.** Each client resolved every control host before it did anything, and took one failure for a fault of the file. An answer was also kept for the life of the process.

**Fix.** Only a host's own name must resolve. Other names go through `cluster/names.py`, which waits twelve seconds at most, or two once most names have answered, keeps the last answer, and looks again in the background. A client of etcd dials the last known numbers, and is made anew when one changes.

**What did not work.** We weighed plain connections by name everywhere. A lookup has no timeout, so a name service that hangs would have held up every poll of the hosts, and one that is down would have silenced them all.

Our first fix did give names to the client of etcd, and waited only two seconds. An independent check found three faults that this made: names with a final dot failed the check of certificates, a dead first name server failed `status`, and without a name service the restart of one member took every node down.

**What is left.** The stores' client had [a fault of its own](dead-name-server-failed-transfers.md). A lease keeps the addresses with which it began.

**Test.** `test_one_host_loses_its_name_and_another_returns_with_a_new_address` in `tests/cluster/host/test_bad_peers.py`.

**Cost.** Where hosts go by names, a process looks each control host up every five seconds while it uses it.
