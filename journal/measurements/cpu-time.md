# CPU time against `08b52fe`

**The question.** With AVX2, do `ledger`, dense `ledger` and `encoder` each take at most 0.8 of the CPU time of `08b52fe`, and is nothing else slower?

**The answer: no. They take 0.85, 0.86 and 0.92.** `cards` and `habits` take as long as they did, within their ranges. Every digest is that of `08b52fe`.

## The runs

`08b52fe` and `0af726a` ran in turn, three times each, on 32 otherwise idle virtual EPYC cores that lack AVX-512. The seed, 4217, was new. *Dense* is neighbouring trades of `ledger` at the density of 1.2 billion.
CPU seconds are those of the whole process.

    kestrel knn INPUT OUT --regions R

| Data, regions | `08b52fe` | `0af726a` | Ratio of the medians | Replication, before and after | Its forecast now |
|---|---|---|---|---|---|
| `ledger` 20M, 64 | 2,029; 1,901; 1,823 | 1,617; 1,618; 1,640 | **0.85** | 2.031; 1.877 | 1.880 |
| Dense 17.8M, 32 | 1,323; 1,300; 1,293 | 1,182; 1,107; 1,119 | **0.86** | 1.592; 1.485 | 1.465 |
| `encoder` 10M, 32 | 407; 408; 403 | 387; 351; 375 | **0.92** | 1.594; 1.530 | 1.536 |
| `cards` 20M, 64 | 174; 175; 169 | 181; 171; 177 | 1.01 | 0.767; 0.767 | 0.772 |
| `habits` 10M, 32 | 183; 178; 187 | 187; 177; 179 | 0.98 | 0.990; 0.987 | 1.010 |

AVX-512 was timed only on a shared Xeon, with both commits on the same four cores at once. `ledger` 1.5M in 16 regions took 37.1, 37.2 and 35.7 s in its tasks, against 41.8, 41.8 and 40.3, which is 0.89.

## Each stage beside its floor

These are the median CPU seconds, before and after. **The floors are estimates,** for `ledger`. Those of `home` and `match` are the shares that their inner loops had in [sketch-precision](../designs/sketch-precision.md#floors).
The rest are scaled by points from [owner-stages](../designs/owner-stages.md).

| Stage | `ledger` | Its floor | Dense | `encoder` |
|---|---|---|---|---|
| `scan` | 34; 35 | not worked out | 24; 25 | 14; 14 |
| `route` | 19; 19 | not worked out | 13; 14 | 9; 9 |
| `home` | 366; 326 | 165 | 328; 312 | 122; 116 |
| `sketch` | 76; 94 | 33 | 37; 52 | 16; 23 |
| `match` | 1,142; 910 | 555 | 711; 556 | 162; 128 |
| `refine` | 10; 12 | not worked out | 5; 7 | 3; 3 |
| `measure` | 101; 70 | 13 | 60; 39 | 23; 17 |
| `shrink` | 24; 30 | 3 | 17; 22 | 9; 12 |
| `complete` | 8; 15 | not worked out | 4; 10 | 2; 5 |
| `answer` | 47; 45 | 10 | 34; 33 | 14; 15 |
| `merge` | 20; 19 | 3 | 14; 14 | 7; 8 |
| `finish` | 35; 33 | 10 | 37; 30 | 16; 15 |

`match` takes 0.78 to 0.80 of its old time here, but took 0.64 to 0.78 in smaller jobs on the Xeon where [its loops](../designs/compact-blocks.md) were tuned. They were never profiled on an EPYC, and that is where we would look next.
The shorter codes of `sketch`, `refine`, `shrink` and `complete` give back 0.02 to 0.03 of a job. The planner's prices were not fitted again.

## A shape that is on its limit

Two million rows of 24 binary features, each set in a tenth of them, should take at most three times as long in 64 regions as in one. On the shared Xeon they took 3.1 times in one check and 2.9 in another, where `08b52fe` took 2.7.
Before the last change to small borders they took 3.3. Their borders are small and their ties many, and no function has over 6% of the profile.
