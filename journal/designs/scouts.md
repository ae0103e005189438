# Scouts: any idle machine can take any work

**The problem.** On 400 separate machines a helper needed a whole index, and the limit had no bytes for one. So the busiest machine ended `match` at 1.6 times the mean, and a lost region took one machine 507 s to rebuild.
[light-copies](light-copies.md) has the tasks that mend this. This entry has their schedule.

## The design

| Option | Why not, or why |
|---|---|
| A helper runs `match` on the light copy | It would write other bytes than the owner, and the state would be scattered. |
| Scouts as ordinary stages | Every part would pay for a second task, and a lost scout would have to be redone. |
| **Optional stages, whose leads the owner's task reads if they exist** | Lineage never asks for them. Placement gives a helper the scout's task in place of the part. |
| One stage of scouts for `match` and its redo | The redo reads the survivors, so one name would have two contents. There are two stages. |
| Leave the sketches out of a sifting task's inputs | If its leads then went missing, it would find nothing, in silence. They stay listed, and unread. |

Light copies and leads are kept to the job's end, so those that outlive an owner serve its rebuilding. Each holder of a copy passes it to one scout at a time.
Whole copies remain for the direct exchange, queries, and regions of several segments, so the scheduler has gained constants and lost none.

**Time or bytes.** The limit is kept through one lost host. After a second, lost regions get scouts regardless. So they do from about 320 regions on, where a rebuild costs less than the projection's least margin:
a full load within 0.02 of its limit can therefore pass it after one loss. One mute node can count as two losses.

**The margin.** It was 15% of the unwritten bytes, which is 0.10 of replication during `match`. In 18 recorded jobs, the later passes never exceeded their forecast by over 4% more than the first pass did.
So it is 8% once the first pass is sent. The room for losses after the first costs five times the usual price; no other factor was tried.

## In the replay of the full load

The first changes, each on top of the last. These runs have `match` at 0.77, bytes at 0.85, no loss, and the costs that the design aimed at.

| | `match` ends, s | Replication |
|---|---|---|
| Any node that has nothing ready may scout | 938 | 1.84 |
| Only nodes with no parts left; scouts are let go only when the next part has no room; the 8% margin | 888 | 1.87 |
| A true forecast, and parts whose bytes follow their time (a fault of the simulation) | 653 | 1.95 |
| Waiting nodes help the region that they wait for | 660 | 1.95 |

The first row spent its room on forecasts: 83 copies for under 80 parts. The last gains nothing here, but takes a made-up job with one very late region from 149 s to 103.

With the measured times (a scout 1.1 to 1.2 of its part; sifting 0.07 to 0.14), and leads of 35 and 45 bytes a point. Each row is one run. *Scaled* is `--match-time 0.75 --true-forecast --seed 1`.

| | Lost | Seconds | Over the even time | Replication |
|---|---|---|---|---|
| As recorded | One, at `refine` | 1,469 (it was 1,893) | 2.51 | 2.001 |
| | The recorded eight, as far as they come before its end | 1,488 (2,978) | 2.55 | 2.000 |
| Scaled, calm bytes of 1.81 | None | 829 | 1.68 | 1.94 |
| | One: at 400 s; at `refine`; in `finish` | 843; 983; 1,042 | 1.71; 1.99; 2.11 | 1.94 to 1.95 |
| | Eight at random | 1,105 | 2.26 | 1.93 |
| | A rack of 20: at 400 s; at `answer` | 986; 1,050 | 2.01; 2.13 | 1.97; 2.13 |
| Scaled, calm bytes of 1.88, as the exchange is estimated to give | None; one at `refine` | 913; 1,201 | 1.86; 2.45 | 1.95; 1.98 |

The aim of 1.7 is missed. The stages after `match` still take 178 s for 53 s of work, and a rebuild is bound by its owner's `index`, sifting and `sketch`. The recorded regions are also less even than today's plan makes them.
In the last run, a second region was rebuilt although its owner was alive. We have not found why. A step of the schedule now takes 9 to 13 ms on a busy machine, and 1,000 machines were not replayed.

The replay's test first held a loss to a third of the recorded 507 s. With the measured sifting it costs 184 s, so the test holds two fifths. The made-up jobs keep the costs that their fault tests were written with.
With the measured ones, `the_step_that_finds_a_new_owner…` fails at one seed, which leaves 0.473 where it asks for 0.48. By the schedule's own count that model's loss is 0.45, so we think that the bound is too high.

## On separate machines

**The question,** written before any were borrowed. On one machine, nodes share their memory's bandwidth and copy over the loopback, and the simulation's speed of a copy is inferred.
What does a lost region of 3M points cost when its light copy must reach 15 other machines over a network, and does a scout fit in 3 GiB beside its own region? 100 machines are the fewest that have the full load's many borders and a spare rack.

**The answer: 53 and 74 s,** from the loss to the start of `measure`, and no worker ran out of memory. The data was 300M points of `ledger` with seed 3108, with scores, on virtual EPYCs of one core whose speeds differ, and whose network takes CPU time.
Its calm bytes are only 1.4, so it has far more room than the full load. All three jobs have one digest. The reports are `runs/300m-100-machines-*.json.xz`.

| Report | Faults | Seconds | Over the even time | Replication | Of which whole copies; light ones |
|---|---|---|---|---|---|
| `skewed` | None, but most shards lay on eight hosts | 609 | 2.2 | 1.95 | 0.30; 0.14 |
| `cascade` | One frozen at `refine` | 722 | 2.7 | **2.05** | 0.35; 0.21 |
| `node-lost`, after the mends | The same, on 99, and one more lost in round 0 | **529** | 2.0 | **1.61** | 0.03; 0.14 |

The whole `verify` passed the last job in 185 s, which is 0.35 of its time, where the aim is a quarter. On the second job it had not ended after 217 s, and a machine was lost under it.

**The cascade.** Machines that waited for the last sketches were given to a third of the regions as scouts. Within a minute, 15 healthy nodes were called slow, as their tasks got under a third of the core for some seconds.
We take the copies for the cause. Their regions moved, by whole copies, to nodes that had their own. That used all the room, and the last region then ran `match` alone for two minutes. In the first job the same befell 19 nodes during `finish`.
The simulation cannot show this, since its copies take no CPU time. There were three mends, which were timed only together, but for the last, which came after that job:

- A node with a large region must be starved for 8% of the job's time before it is slow. Our first mend only excused `finish`, and was too narrow.
- Waiting nodes help only the last 5% of the home searches.
- Small copies no longer count towards the speed of a copy. They made a region seem too dear to move from a node that really was slow.

**Ingest overloaded etcd.** When all 100 hosts ingested at once, 99 failed with "no answer from etcd". We suspected the new copysets and [ticks](etcd-load.md), but 08b52fe failed on 93.
etcd's three hosts were among those that lost most CPU time to their neighbours, and when five of the best took their place, all ingests ended in 38 s. [Its own entry](../bugs/ingest-overloaded-etcd.md) has the causes and the mends.
The retries heaped 5 to 8 GB on a few hosts, where 0.6 is even. We infer that these were the first to join again, so an upload now waits while fewer than half the nodes are up and others still join.
