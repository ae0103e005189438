# A cold start waited for a retired host

**How it showed.** One of the first five hosts was drained and switched off. After the next power cut the three members waited for it, until a person stepped in.

**Cause.** Members that have been off must hear from every control host, since a restore may have replaced their catalog meanwhile.

**Fix.** A drained control host [writes itself off](cut-off-members-acknowledge.md), so that no restored catalog can count on it. The others then note it on their disks as *retired*,
and `drain` waits for that. A cold start goes ahead without a host that every host that answers has so noted. After `drain --undo` the others forget first, and the host itself last.
At first a `drain` that was undone during that wait sat it out, and then said that the node could be switched off, although it was taking files again. It now exits with 4.

The model of restores found two more rules to be needed. A restore that leaves out two hosts is refused on a retired host, if another takes part. And a restored catalog that cannot begin by itself waits for
*all* the hosts that it left out: with one to go, that one and a member on an old disk could still start the old catalog.

**Test.** `test_a_cold_start_does_not_wait_for_a_spare_host_that_was_retired`, in `tests/cluster/etcd/test_half_alive.py`; the two tests of a drain that is undone, in
`test_replaced_catalog.py`; and `test_restore_model.py`, with one and with two retired hosts, and a disk that is lost or old.

**Cost.** `drain` and `drain --undo` of a control host take a second longer, or a lease and ten seconds while another control host runs an earlier release. A spare host that died is still waited for,
until it has been drained and named in `kestrel etcd write-off`.
