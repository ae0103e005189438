# A member of etcd could move to a host that the others did not know

**How it showed.** After `etcd replace` onto an appended host, the next cold start never ended. With two members moved, the loss of one host took all the older nodes out.

**Cause.** A running process reads `cluster.toml` once, so the older hosts had neither the name nor the address of the new member.

**Fix.** `etcd replace`, `etcd add` and `restore` first ask each control host which hosts its supervisor and its nodes know. If a new member is not among them, the command changes nothing, and names the hosts to restart.

**Test.** `test_a_member_is_not_moved_to_a_host_that_running_hosts_do_not_know`, in `tests/cluster/etcd/test_half_alive.py`.

**Cost.** Appending one of the first five hosts now takes a rolling restart before it can be a member. A host of an earlier release cannot be asked, and is not refused.
Nor can one that is paused or cut off, and a member that hangs must be replaceable. If the manual's restart was skipped, such a host does not know the new member until it is restarted.
That can keep its own nodes out, but it loses no data and starts no second catalog.

**The first two cases again,** at 69b8d2e. As they were written, both now stop at `etcd replace`, which exits with 7 and names the hosts to restart. With that rolling restart added,
the cluster came back from its cold start, and the loss of one host took out only its own node.
