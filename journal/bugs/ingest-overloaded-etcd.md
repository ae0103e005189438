# Hundreds of machines overloaded etcd

**The problem.** On [100 machines of one core](../designs/scouts.md#on-separate-machines) that all ingested at once, 99 ingests exited with 7, and nodes lost their leases.
On 400, etcd collapsed with no ingest at all, once about 350 nodes had joined, and never had a steady leader again. Each member accepted 10,000 connections in three minutes, and 98% of its slow requests were idle clients' checks.

**How we reproduced it.** `bench/ingest_crowd.py` pins three real hosts to one core, with an ingest of 300 MB each and busy loops for the neighbours. Stand-ins, with real stores, leases and watches, all run the real ingest on a few rows.
Unlike real nodes they do not join again, and their network costs little.

**The causes.** A slow etcd was given more work.

- A waiting request probed its member four times a second, and after half a second dialled all the others. Each move cost a handshake, five new watches and a repeated request.
- Without a leader, every client searched all members four times a second, and dropped its connections after 8 s of silence. Heartbeats queue behind all that, and an election began after one second.
- A client that had no store yet used P-384: a connection cost the member 6.7 ms, and with X25519 it costs 3.5 (200 connections each).
- A lease of 10 s is shorter than such a queue. Its loss restarts a worker, reloads every manifest, and makes ingests send their shards again.
- An ingest read all nodes and workers six times: 4,800 keys among 400 machines. It now reads the nodes three times, and otherwise only its holders: about 1,250. Nothing was read for each shard.
- Commands gave up after 10 s, and on the control hosts' word about restores after 2 s, whether those were absent or only busy.

**What we tried,** each on top of the last, with 200 stand-ins and two busy loops. Each row is one run, on a shared machine. The changes within a row were not timed apart.

| Change | Outcome |
|---|---|
| None | All 203 ingests failed, the stand-ins' within 17 s. etcd had 2,917 probes and 1,291 checks for 397 transactions. |
| Timeouts that grow with the last answers' lag; patience while requests time out; fewer keys read; a higher priority for etcd | No leader after a minute. Each member had 0.24 of the core, and spent it on probes, new watches and, we infer, handshakes. Stopped. |
| Pauses between searches; X25519; lag that silence does not wear off; elections after 3 s | The leader stayed, and the stand-ins ended in 67 s. But renewals all but ceased, so nearly every lease was lost. |
| Leases of 0.3 s for each host, up to 60, and checks as rare as those allow | Checks fell from about 400 a second to 60, and transactions rose from 100 to 250. From here on the stand-ins also take the census of control hosts, and all 200 failed in it: the starved supervisors took over 2 s. |
| The control hosts get a quarter of a lease to answer | etcd stayed well, on about 0.1 of the core for each member. All 200 still failed, after 119 s: each supervisor had 0.05 of the core. |
| The same, without that census (`--no-census`), like the first three rows | **All 200 were acknowledged, in 33 s.** The three large ingests on the starved core had not ended two minutes later, when we stopped them. |

Our first guess was that priority and patience would do. They only made the collapse last longer, since the load at rest had already used most of what etcd was given.

**What it costs.** In a cluster of 200 hosts or more, a silent machine stays a member for 60 s, so its repair begins 50 s later. Jobs do not wait for that, since the coordinator pings the stores. A process that dies on a live machine is still noticed at once.
Ray's head keeps its lease of 10 s, and the workers that may verify have 30. A client that only watches may take 20 s to leave a frozen member, and the loss of etcd's leader stops writes for 3 to 6 s. Up to 33 hosts, no lease or election changes.

**What we left.** A lower priority for ingest acts only within its session, and etcd has its own. A lower one for stores would make them seem dead to a job. Fewer shards on etcd's hosts were not tried.
A heartbeat key in place of checks would still send each client a packet.

**Too few nodes.** An ingest raised at once if the nodes that were up could not hold its copies, as just after an outage. It now gives them ten seconds.

**Still open.** The final design has not run on separate machines. The census costs each of the first five hosts two TLS handshakes in Python for each ingest, and that is now the bottleneck.
A real client then asks half the nodes, which the stand-ins cannot answer, so we do not know whether real ingests would fail there.
Ingests whose rows have keys or no ids each compare that no other batch was added meanwhile, so hundreds at once repeat their last step many times (`--keys`; not measured).
Before etcd had a second voter, every waiting node asked it four times a second. [A later entry](../designs/one-core-control-hosts.md) takes up that and the census.

**Later,** 400 machines of one core [started, ingested and ran a job](../measurements/four-hundred-machines.md#the-second-400) with this design.

**Waiting hosts, tried again.** Five control hosts and a busy loop shared one core, and 396 stand-ins waited as nodes do. `etcd found` had three voters after 45 s, and all had joined after 79 s. So that now costs only time.
In a first trial the control hosts' own processes had about a hundredth of the core each, and no node had a worker after two minutes.
