# A cheaper `sketch`, and finer sketches near a border

**The problem.** At the full load `sketch` took 16 CPU seconds at the median, and up to 30. When a machine is lost, all the others wait for that stage to be redone.
The aim was half the time, for at most 0.03 of replication.

**The outcome.** `sketch` takes **0.68** of its time on `encoder`, so the aim is missed. At the full load its median fell from 16.0 CPU seconds to 11.5, and its longest from 29.5 to 22.4, in one run each.
With finer sketches as well, replication rose by 0.022 on 3M dense points in 40 regions, which send 4.85 sketches a point, where the full load sends 4.47. On `encoder` it rose by 0.006.
The forecast rose by as much. No proof or margin changed. [cpu-time](../measurements/cpu-time.md) has the whole job.

All times are CPU seconds with AVX2 on a shared Xeon, where one binary's varied by up to half. *Dense* is neighbouring points of `ledger` at the density of 1.2 billion.

## Where the time went

Four recorded tasks of 3M dense points in 32 regions were replayed. Shares are of the old time. The second column is scaled by the walk and the entropy code, which did not change.

| | Before | After | What changed |
|---|---|---|---|
| Finding each row's parent | 23% | 10% | Pieces of 256 rows, not 1,024. A row joins the nearest that is more central, so none waits for another's choice. |
| Whitening, cutting and ordering | 15% | 7% | One whitening for each 4,096 rows, in registers. A tree is laid out from its subtrees' sizes, with no sort. |
| Depths, grids, errors and copies | 25% | 18% | One pass fetches, rounds and measures a vector. The walk's depths are kept, and a point that has no cone needs none. |
| The entropy code | 13% | 14% | It now gathers its own rows. |
| Radii, errors and the tree's shape | 5% | 5% | |
| The walk | 11% | 10% | |

With 400 pivots the walk is dearer. In a redo at the full load, it and the choice of grids took 8.5 s of 23.
On a plan of 400 regions with shortened radii, scoring the pivots was a sixth of the walk, and leaning on faces about half. Neither was changed.

## What a cheaper tree costs

| Bytes a sketch, with its radius and error | |
|---|---|
| Prim's method on pieces of 1,024, as before | 11.32 |
| The nearest more central row, in pieces of 1,024; 512; 256; 128 | 11.55; 11.63; 11.73; 11.85 |
| **Pieces of 256, in stretches of 4,096, with a rougher cut** | **11.74** |
| The same in stretches of 1,024; of 32,768 | 11.79; 11.74 |
| The same in the index's order, with no cut | 11.91 |
| A trial of 128 rows, not 256; of 64 | 11.82; 11.93 |
| Parents only among the 128 most central of 256; of 1,024 | 12.12; 12.55 |

No trees at all would cost about 0.04 of replication, by [the earlier counts](spanning-trees.md). A run of under 256 sketches now gets none, since its trial would join every row a second time.

## Finer sketches

A sketch's error is at most `min(a + b × gap³, c)` radii. All variants ran in one process, task by task in turn. Each cell has the seconds of `match`, and the bytes a point of all passes but the answers.

| `a`, `b`, `c` | `encoder` 1.8M, 12 regions | Dense 1M, 24 | `ledger` 1.5M, 16 |
|---|---|---|---|
| 0.026, 0.28, 0.22, as before | 11.7; 53.9 | 18.1; 92.6 | 19.2; 60.1 |
| **0.013, 0.28, 0.22** | | 17.1; 93.4 | 17.9; 60.5 |
| 0.013, 0.24, 0.22 | | 16.4; 93.9 | 17.5; 60.9 |
| 0.013, 0.2, 0.22 | 10.6; 54.3 | 16.6; 94.7 | 16.2; 61.4 |
| 0.006, 0.22, 0.22 | | 16.1; 95.2 | 17.4; 61.7 |
| A quarter of the first row | 10.0; 57.0 | 14.1; 102.6 | 15.8; 66.0 |

We took the second row, which keeps both changes within 0.03 at the full load. A job with room under its limit could take the last, for about 5% less CPU time in all.
That needs the planner to choose a precision and forecast it, and was not built.

## Small changes

These were not timed alone. The shares are those that the removed work had in a profile.

| Change | Its share |
|---|---|
| A receiver filters matches where the join left them, and does not copy them twice | About 2% of `match` |
| A job of one worker keeps waiting sketches in the quick code of [owner-stages](owner-stages.md) | There, 12% of `measure` and 6% of `answer` |
| Two regions that agree on a rule by themselves look only for the leanest, with wide instructions | About 3% of a job of 64 small regions |

## Wrong guesses

- **That a few central rows would be nearly everyone's parent,** as hubs are in many dimensions. It lost most of what a tree gains, probably because rows lie on separate sheets.
- **That the planner's scan spills its sums with AVX2.** Six rows at a time in place of eight gained nothing that we could measure, and was undone.
- **That much finer sketches would cost 14 bytes a point on `encoder`.** They cost 3, since no bit travels twice. But they saved half the time that we expected.
