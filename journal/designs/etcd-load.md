# What etcd spends its time on

**The problem.** With 400 machines, etcd's leader used 0.6 of a core throughout a job.

**How we knew on what.** `bench/etcd_load.py` gives three real members (etcd 3.4) the clients, leases and watches of 400 machines, and reads their own metrics.
With no job at all, the leader used 0.56 and 0.57 of a core, and each follower about 0.48. Each member had these requests in a second:

| Request | Count | From |
|---|---|---|
| A read that needs the quorum | 190 | Each of a machine's three clients checks [for a stuck member](../bugs/stuck-etcd-disk.md) every 2 s. |
| A renewal, each on a new stream | 110 | The leases of the node and the worker |
| A probe of its status | 60 | Mostly the supervisor, which only watches |
| A transaction | 22 | Garbage collection |

That is over a millisecond for each, which suggests that waking costs more than answering.

**The options,** at 400 machines. One run of ten seconds each, on three shared cores.

| Change | The leader's cores | Kept |
|---|---|---|
| None | 0.56 | |
| Send periodic requests on common ticks of the wall clock, four to a second | 0.29 | Yes |
| Keep a lease's stream open, and let a check that succeeds stand for a probe | 0.38 | Yes |
| **Those together** | **0.23, 0.24** | Yes |
| No checks | 0.23 | No: one stuck disk would stop the cluster again. Rarer checks would find it later. |
| `GOMAXPROCS=1`; with the kept changes | 0.42; 0.17 | No: one page fault on a busy disk could stop the heartbeats. |

No period became longer: a wait ends at the last tick before its time. The ticks save less if the machines' clocks differ, and the stand-ins all have one clock.

**What is left.** By proportion, 1,000 machines would take 0.6 of a core, which is not yet cheap. That is an estimate: on three cores, the benchmark did not finish with 1,000 stand-ins.
The next design to try is a heartbeat key that one host writes and every client watches. Its arrival shows that a member follows the log, so a client would check only when it is late.
On separate machines this load proved far dearer, and [leases and checks now grow with the cluster](../bugs/ingest-overloaded-etcd.md).

**A start that was refused.** A test with two proxies once saw `up` exit with 3. Its check for a second member took only milliseconds if each address led to the same one.
We infer that the proxies, which started with the members, had connected to only one so far. The check now goes on for six seconds before it refuses.

A later read of one key, by every node every 2 s, doubled this load. [An idle node now sends no request](idle-cost.md).
