# A client did not see a member of etcd on an added host

**Found by** an independent check of the operator's tools.

**How it showed.** A member moved to a host that a client's file lacked. That client's `etcd ctl` crashed, and so did its `backup` if etcd listed that member first.
When the host died, the client's `status` showed every member well, which is the sign that another host may be stopped.

**Cause.** Those commands looked each member up in the client's own file.

**Fix.** They complete the file from [the catalog's record of hosts](../designs/topology.md). `etcd ctl` does so only if it lacks a member, since it must work while etcd refuses reads.

**Test.** `test_a_client_sees_a_member_of_etcd_on_a_host_that_its_file_lacks` in `tests/cluster/host/test_added_host.py`. It holds `backup` to this only in the runs in which etcd happens to list that member first.

**Cost.** One more read of etcd for each command.
