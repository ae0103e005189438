# Both copies lay in one rack while the hosts' files differed

**Found by** an independent check of storage.

**How it showed.** Naming the racks moved every file to the first host that restarted, and out of its second rack. While a rack was being renamed, a batch was acknowledged
on two of its hosts. While an added rack was down, ingests went on in the other. `status`, the inventories and the alert for a failing disk left out an added host.

**Cause.** Each node announced its own rack and rule, from its file as it was when it started. The empty name counted as a rack.

**Fix.** [One record](../designs/topology.md) decides. A rack that is not known counts as none.

**What a last check found.** With every file right, the record could still put a host in the wrong rack for good, and a batch was lost with one rack. One host's move passed for the renaming of its rack, and dragged a neighbour along. And a host that moved into an emptied rack was given the name of the rack that its new neighbour had yet to leave.
Now a move into a rack that keeps its name renames nothing, and a host that has moved is where its own file says. Ignoring only the neighbours that the same edit moves was tried first, and left 51 of 3,000 random histories of moves wrong. That rule was [later replaced](record-of-racks-stayed-wrong.md), with its test.

**Test.** `test_one_rack_never_passes_for_two_while_its_name_is_rolled_out` in `tests/cluster/repair/test_racks.py`, and `tests/cluster/host/test_topology.py`.

**Cost.** One more key in each read of the members, and a file `topology` in each node's folder. `91b70f1` passes over both, so the topology should not change in the middle of an upgrade. A host whose rack is in dispute holds no copy that counts.
