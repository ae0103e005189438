# A starved etcd deposed Ray's head, and every worker restarted

**Found by** a run on 400 machines of one core.

**How it showed.** Beside 400 ingests, Ray's head moved four times in a minute. Elsewhere, a deposed head whose disk stuttered went on launching workers.

**Cause.** Nodes had leases of 60 s, but the head kept one of 10 s so that a frozen head would soon be replaced. A new head is a new Ray. And only the supervisor ended a deposed launcher, whose workers each killed their node's current one before they found that their head was gone.

**Fix.** The head's lease is as long as a node's. Each control host keeps a pulse under a short lease (`cluster/host/pulse.py`), and deposes a head whose pulse is missing only while its own has held for a lease, and etcd answers promptly. A launcher ends itself when its head's key goes, and a worker checks its head first. A new head, a joining node and `status` now wait for a busy etcd, as other commands do.

**What did not work.** A long lease alone would have left a frozen head in place for a minute. A probe of its port cannot tell a frozen host from a starved one.

**Test.** `test_a_stalled_etcd_costs_no_head_and_a_frozen_head_does_not_last_as_long_as_its_lease` in `tests/cluster/host/test_large_cluster.py`.

**Cost.** Above 36 hosts, a frozen head is replaced about four seconds later, and etcd has five more reads a second. A stall that outlasts the nodes' own leases still restarts their workers.
