# A starved etcd deposed Ray's head, and every worker restarted

**Found by** a run on 400 machines of one core.

**How it showed.** Beside 400 ingests, Ray's head moved four times in a minute. Elsewhere, a deposed head whose disk stuttered went on launching workers.

**Cause.** Nodes had leases of 60 s, but the head kept one of 10 s so that a frozen head would soon be replaced. A new head is a new Ray. And only the supervisor ended a deposed launcher, whose workers each killed their node's current one before they found that their head was gone.

**Fix.** The head's lease lasts 60 s. Each control host keeps a pulse under a short lease (`cluster/host/pulse.py`), and deposes a head whose pulse is missing for three looks while its own holds, or for thirty if pulses have lately come and gone. A launcher ends itself when its head's key goes, and a worker checks its head first. A new head, a joining node and `status` now wait for a busy etcd, as other commands do.

**What did not work.** A long lease alone would have left a frozen head in place for a minute. A probe of its port cannot tell a frozen host from a starved one.

**Trials.** Twelve real hosts took 400 real ingests at once, while the five control hosts shared one core with eight busy loops. Each row is one run on a shared machine, and every ingest succeeded.

| The file names | Pulses | Seconds | Workers that restarted |
|---|---|---|---|
| 200 hosts | Yes | 99 | 0 |
| 12 hosts | No, since we first gave them only to large clusters | 53 and 79 | All 12, both times |
| 12 hosts | Yes | 49 | 3, all on starved hosts, whose nodes have leases of 10 s |

**Test.** `test_a_stalled_etcd_costs_no_head_and_a_frozen_head_does_not_last_as_long_as_its_lease` in `tests/cluster/host/test_large_cluster.py`.

**Cost.** A frozen head is replaced up to three seconds later, or thirty just after other trouble, and etcd has five more reads a second. A stall that outlasts the nodes' own leases still restarts their workers.
