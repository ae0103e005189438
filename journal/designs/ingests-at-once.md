# Hundreds of ingests at once, on an etcd with little time

**The problem.** Among 400 machines, etcd on hosts of one core [collapsed twice](../measurements/where-the-time-goes.md#etcd-collapsed-again) when all ingested at once.

**How we reproduced it.** `bench/ingest_crowd.py WORK 400` gives the three members one core between them. Its stand-ins now have a real node's watches and record, a topology of 400, and six shards each.
The old code had not ended after 330 s, and 9,194 of the 9,532 slow requests in a member's log were checks, as on the real machines.
The benchmark had two faults of its own. Its election timeout never reached etcd, and hundreds of threads that waited for the GIL took all the clients' cores. That run had both.

## The feedback

| Change | What it does |
|---|---|
| *Strain*: the leisure of a large cluster, times the square of the last answers' lag in seconds, up to one | Puts off a waiting request's checks and probes, the other members' turn, and timeouts. Silence does not raise it, so a member that was well is left as soon as before. |
| An answered transaction stands for a check | Both need the quorum. A busy client sends none. |
| A read is sent without a probe | In a large cluster it finds a frozen member 0.3 s later. |
| The closing vote shares its client's connections and lag, and waits 20 s before it asks by other ways | One handshake fewer, and no census for mere slowness. |
| Retries against a busy etcd pause for up to 3 s, and a command waits six times `stall_seconds` | Both grow with the cluster. |

**A wrong guess.** We first let strain put off only checks and timeouts, to keep every failover as it was. That still collapsed: in 93 s etcd got 22,766 probes, 15,508 checks and 7,656 new watches from clients that moved, for 4,326 transactions.
With probes and moves put off too, the first 70 s had 5,074, 5,864 and 438, for 7,481. The price is that a member which was slow and *then* freezes is left up to 11 s later, within a lease of 60.

## The load

**Manifests.** Beyond 32 nodes, a node hears only of its own. The first node of each control host still follows all, since it notes removals.

| Option | Verdict |
|---|---|
| Hear of all, but in batches | The bytes stay quadratic. |
| A watch for each unsealed folder on the disk | Four messages for each holder, and a folder that vanishes early is never missed. |
| Tell each holder the folder's name | Each then reads the manifest, and a request costs far more than an event. |
| **The seal writes the manifest to a key of each holder** | Chosen: 12 events for six shards, and 5 for the control hosts, where there were 400. |

A batch with over 96 holders is sent to all in one key, as before. A result, whose commit must stay small, is announced to all by name. Deletions reach all by a filtered watch. An earlier release announces nothing, and the collector's next pass finds its manifest. No stored record changed.
Each load of the mirror begins a new queue of events. With one queue for all loads, an event from before a restore of the user's own etcd outranked every later one, since the revisions had gone back.

**Reads.** An ingest reads all nodes once, where it was three times, and in five requests fewer. That one read stays, since the rule of copies is the strictest of *every* member's.
So do its two reads of the other uploads' notes, which keep the ring even. Those are still quadratic: most of the 157 MB below.

**Garbage.** In a profile of the busy members, over a third of the time went to Go's collector, much of it on the stacks of the clients' streams. From 200 hosts they run with `GOGC=400`, and above 400 hosts with less.

## What is shown

Each run is a single one, on a machine at loads of about 100 and more. The changes to the load were counted, but **not timed apart**.

With all the changes, **all 400 were acknowledged in 77 s, and no lease was lost**. The members used 54 CPU seconds together, and sent 3,803 events and 157 MB. The three hosts' own ingests were small (`--host-rows 10000`).
The old code has no run with the mended benchmark: its one try had not finished joining after two minutes, when we stopped it.

Two earlier runs collapsed in the closing vote, and lost hundreds of leases. The stand-ins' hosts had the real ones' names, so each vote dialled 400 members where a real one dials five.
That was the benchmark's third fault, but it shows that thousands of handshakes at once can still bring etcd down. In the second of those runs each member had grown to 1.1 GB.

**Next.** The closing vote asks three members where two would do. Each keeper of a label reads etcd twice. A node's eleven watches could share one stream.

## When the nodes lose their leases all the same

On 400 machines, [55 ingests still failed](../measurements/where-the-time-goes.md#etcd-no-longer-collapses-but-ingests-still-fail). A node without a lease stops serving until it has joined again. An ingest waited 10 s for that before its first shard, and not at all later.
The change to `store_label` is not the cause: if the holders do not take the label, it asks all members as before.

| Option | Verdict |
|---|---|
| Wait longer whenever too few are members | A cluster whose hosts are really gone is refused minutes later. And each look reads 400 records from the etcd that is the trouble. |
| Start the ingest again | After a record that went unanswered, that could undo a drop. |
| **Ask twelve stores, and wait while over a quarter of those that answer do not serve** | Chosen (`storage/rejoining.py`). A lost host does not answer, so it makes nobody wait. |

The upload then sends what is missing, and the label and the marks are tried again likewise. It also waits so before it would heap its shards on the few members that are left.
Each attempt waits for at most `stall_seconds` times one less than the cluster's scale: 300 s from 200 hosts, and nothing up to 33. A large cluster that is really lost costs one more try of the step that failed.

`test_holders.py` takes the leases from forty real stores at each of those steps. Without the wait all five cases fail, one with the real runs' words about the label. We did not starve a real etcd again, so **that lost leases caused the 55 is still an inference.** The two ingests that timed out would still do so, and a repeat of a stored batch does not wait.
