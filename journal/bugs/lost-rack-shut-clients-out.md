# The loss of a rack shut out clients behind a firewall

**Found by** an independent check, with only the documented ports open.

**How it showed.** `ingest`, `run` and `export` exited with 7, and advised a write-off, though four hosts of six were well.

**Cause.** With two control hosts silent, a command asks the nodes whether they know of a newer catalog. It asked on the port of their metrics.

**Fix.** If a node gives no answer, a control host puts the question for the client. Each answer is still fresh. Hosts that are catching up ask only directly.

**Test.** `test_a_client_that_reaches_no_nodes_second_port_goes_on_without_two_control_hosts` in `tests/cluster/restore/test_cut_off_members.py`.

**Cost.** While those hosts are away, each such check costs that client one timeout.
