# Both copies lay in one rack while the hosts' files differed

**Found by** an independent check of storage.

**How it showed.** Naming the racks moved every file to the first host that restarted, and out of its second rack. While a rack was being renamed, a batch was acknowledged
on two of its hosts. While an added rack was down, ingests went on in the other. `status`, the inventories and the alert for a failing disk left out an added host.

**Cause.** Each node announced its own rack and rule, from its file as it was when it started. The empty name counted as a rack.

**Fix.** [One record](../designs/topology.md) decides. A rack that is not known counts as none.

**Test.** `test_one_rack_never_passes_for_two_while_its_name_is_rolled_out` in `tests/cluster/repair/test_racks.py`, and `tests/cluster/host/test_topology.py`.

**Cost.** See the design. No format changes.
