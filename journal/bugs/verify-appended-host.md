# `verify` failed once a host was appended

**How it showed.** It exited with 3, and said that the cluster file has no such node.

**Cause.** A worker looked up the holder of a temporary file in the settings that it had read as it started.

**Fix.** The handle of a temporary file carries its holder's address.

**Test.** `test_a_member_is_not_moved_to_a_host_that_running_hosts_do_not_know`, in `tests/cluster/etcd/test_half_alive.py`, verifies a job on such a cluster.
