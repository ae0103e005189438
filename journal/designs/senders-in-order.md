# Every sender has its place among the parts

**The problem.** [On 400 machines](../measurements/where-the-time-goes.md), half had sketched by 180 s and the last at 287 s. Only senders that brought a quarter of a part's work had parts of their own.
All the others, some 250 for each region, shared the last parts, which waited for every sketch. Once the sweep had halved `match`, machines ran out of early parts: at 280 s only 111 had a task.
Each had been idle for 40 s in the mean when the last sketch came, and then had 65 s of such parts left.

**The decision.** `balance` lays *all* of a region's senders end to end across its parts, in the order in which it expects them to end. Only the last part waits for everyone. That deletes a threshold, and costs no bytes.

[We had rejected](even-hosts.md) sorting senders into early and late, because the last of 200 early ones is never early. Here a part has about 17, whose expected ends are neighbours, and a wrong guess holds up one part of each receiver.

| | |
|---|---|
| The most that it can gain in that job: each machine's idle time, up to its late parts but the last | 31 s of 638 |
| 4M points of `ledger` in 48 regions of 8 parts, one run each: CPU seconds of `match`, before and after | 76 and 77 |
| Its replication, with the same digest | 1.996 and 1.995 |

The replay infers each part's senders from when it began, so it cannot show this change, and one machine has no such waits.
[On the next 400 machines](../measurements/where-the-time-goes.md#after-the-first-remedies) that idle time fell from 40 s to 4, with the longest searches also dealt to the fastest machines.

## Not taken

- **More scouts for the last searches.** They need idle machines, which this change takes away, and cost a light copy each.
- **A second copy of each part's radii** (since [made, for teams](teams.md)). A lost region could then redo its `sketch` straight after its index, while scouts search. Packed, the radii take 1.3 bytes a point.

| The region lost at `refine`, in a replay of that job | 125 | 30 | 300 |
|---|---|---|---|
| Seconds, as today | 598 | 596 | 596 |
| With the copies | 576 | 582 | 579 |
| Others' `measure` begins, seconds after the loss | 77, then 49 | 73, then 52 | 75, then 54 |

That costs 0.015 of replication in every job. The gain is small because the new owner's one core is then the bound, with 21 s for the index, 15 for `sketch`, 25 for sifting and 12 for `measure`. It belongs with teams, which would share those.
