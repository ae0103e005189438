# The failing disk of an added host raised no alert

**Found by** an independent check of the operator's tools.

**How it showed.** The disk of a sixth host died, and the first five had not been restarted since `add-host`. Their `/metrics/cluster` gave `kestrel_nodes_failing 0`, and five nodes up of five.

**Cause.** The page listed the nodes of its own host's file, and the members. A node with a failing disk is no member.

**Fix.** It lists every node of [the catalog's record of hosts](../designs/topology.md).

**Test.** `test_the_first_hosts_raise_the_alert_for_the_failing_disk_of_an_added_one` in `tests/cluster/host/test_added_host.py`.

**Cost.** One more read of etcd for each page.
