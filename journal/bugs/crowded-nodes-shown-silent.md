# `status` showed healthy nodes as silent on a crowded machine

**How it showed.** Where many nodes share one machine's cores, one may wait for a core for longer than the five seconds that `status` allows for its list of files.
It was then shown as `silent`, and its files as short of a copy.

**Cause.** That limit was not stretched by the number of nodes that share a core, as the stores' limits are.

**Fix.** It is, both in the client and in the node.

**Test.** `test_a_node_that_waits_for_a_shared_core_is_not_taken_for_silent`, in `tests/cluster/repair/test_silent_holders.py`.

**Cost.** On such a machine `status` waits that much longer for a disk that is really stuck.
