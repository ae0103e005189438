# One host whose name was gone stopped every command

**Found by** an independent check of the operator's tools.

**How it showed.** A control host was lost, and its name with it. Every command exited with 3, and no other host could restart.

**Cause.** Each client resolved every control host before it did anything, and took one failure for a fault of the file. An answer was also kept for the life of the process.

**Fix.** Only a host's own name must resolve. Other names go through `cluster/names.py`, which waits two seconds at most, keeps the last answer, and looks again in the background. A client of several members of etcd resolves a name whenever it connects.

**What did not work.** We weighed plain connections by name everywhere. A lookup has no timeout, so a name service that hangs would have held up every poll of the hosts, and one that is down would have silenced them all.

**Test.** `test_one_host_loses_its_name_and_another_returns_with_a_new_address` in `tests/cluster/host/test_bad_peers.py`.

**Cost.** Where hosts go by names, a process looks each control host up every five seconds while it uses it.
