# Both copies lay in one rack while the hosts' files differed

**Found by** an independent check of storage.

**How it showed.** Naming the racks moved every file to the first host that restarted, and out of its second rack. While a rack was being renamed, a batch was acknowledged
on two of its hosts. While an added rack was down, ingests went on in the other. `status`, the inventories and the alert for a failing disk left out an added host.

**Cause.** Each node announced its own rack and rule, from its file as it was when it started. The empty name counted as a rack.

**Fix.** [One record](../designs/topology.md) decides. A rack that is not known counts as none.

**What a last check found.** With every file right, the record could still put a host in the wrong rack for good, and a batch was lost with one rack. One host's move passed for the renaming of its rack, and dragged a neighbour along. And a host that moved into an emptied rack was given the name of the rack that its new neighbour had yet to leave.
Now a move into a rack that keeps its name renames nothing, and a host that has moved is where its own file says. Ignoring only the neighbours that the same edit moves was tried first, and left 51 of 3,000 random histories of moves wrong. None is now: `test_the_record_equals_the_files_once_the_hosts_that_moved_have_restarted` plays 300.

**Test.** `test_one_rack_never_passes_for_two_while_its_name_is_rolled_out` in `tests/cluster/repair/test_racks.py`, and `tests/cluster/host/test_topology.py`.

**Cost.** See the design. No format changes.
