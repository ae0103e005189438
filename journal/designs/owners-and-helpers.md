# Owners, helpers and a cheap death

**The problem.** `Schedule` was one type of 26 fields and 100 methods, with two models of a task's time. A region's tasks followed whichever node held their largest input,
which was wrong for a region of several segments. At [the full load](../measurements/full-load-ledger.md), lost regions took the reserve first come, first served, and the last ran alone for five minutes.

## The division

`crates/scheduler/src/lib.rs` lists the types. Six keep the record of what has happened, and the others read it and return decisions. The scheduler grew by this work, from 3,300 lines of
code to 3,800: the budget, the loans and the account of progress are new, and a type's interface takes lines that a shared field did not.

## One rule for state

**A region's task runs only on a node that holds all the state that it reads.** Each region has an owner, and perhaps helpers for its parts. Whatever a member lacks is copied to it
as soon as it exists. That replaced three mechanisms: anchors, moves and hand-backs. No task reads state from afar, so each byte crosses once, at a cost that is known beforehand.

## After a loss

- All the lost regions get new owners in one step, by the rule that dealt them at first. Each adds much work to its host, so they go to different hosts, and each gets that host's idle cores.
- Helpers are chosen at once, before the index exists again, and their copies begin when it does. The plan always helps the region that would end last, so the room is shared evenly.
- A redone `match` searches only the sketches that are known to survive, and the time model counts it as a third.

Simulated, with regions within 25% of their forecast, a replication of 1.6 without thefts, and a host lost as round three begins:

| Nodes | To a host | Undisturbed | Lost, limit 2 | Lost, limit 1.72 |
|---|---|---|---|---|
| 400 | 6 | 369 s | 401 s, 1.94 | 426 s, 1.66 |
| 132 | 6 | 363 s | 408 s, 1.94 | 442 s, 1.68 |
| 128 | 1 | 397 s | 470 s, 1.93 | 591 s, 1.66 |
| 24 | 1 | 82 s | 105 s, 1.92 | 126 s, 1.65 |

The last three rows were taken before the reserve for a loss was raised to 0.1. So the aim of 10% is met at 400 nodes, and missed at 132. **With one node to a host both aims are missed:** one node indexes and sketches the lost
region, and then runs two regions through every closing stage. Those are a quarter of a region's work in the model. Only a node without a region would cure that.

On a real cluster of 12 nodes on 12 hosts, `ledger` 4M took 21.1 s, and 25.2 s with a node killed in round three, at a replication of 1.89. Those are single runs, under a load of 60.

## No barrier before `match`

Any region could write to any part, so no `match` began until the last region had sketched. That undid [the balance](balance.md), which gives a region with a long home search less to match.
Now `balance` names the half of the regions with the longest home searches. They write only to a receiver's later parts, and the others only to its earlier ones. Narrower bands would make one
sender's block, which a receiver holds whole, larger still. In the simulation, moving a tenth of each region's work between `search` and `match` now costs no time.

The closing stages are still barriers. The schedule is not what makes them long: with 400 simulated nodes a step takes 4 ms at the median, and one that starts a whole stage
about 0.1 s with its JSON (0.6 s for `refine`). With 1,000 nodes the median is the same. Ray's own time for 400 calls was not measured.

## The time left

It is the sum, over the phases, of the time at which the last node ends. In three real runs of 12 regions, of 17 to 25 s, it was within a factor of 1.5 for most of the way from a fifth to two thirds, and just after a loss. In the last third it was often half the truth,
and at worst 0.3: the closing stages are taken to be equal, and the first of them, `refine`, is among the lightest. With only 2 regions it was lower still.

## Wrong guesses

| Guess | What happened |
|---|---|
| A node whose copy is overdue has a slow disk. | When the source was the slow one, a region moved on and on, and replication reached 2.3. |
| A helper takes half of a region's parts. | It has parts of its own, and the time left was half too long. It now comes from the same plan as stealing. |
| A queued part does no harm. | `price` waited behind two parts of `search`, and every region's `sketch` waited for that. |
