# Testing each shallow pair once

**The problem.** Two thirds of the full load's work is `match`. Both regions of a border test every pair of two sent points, and one of them throws it away by its rank.
[exchange-proof](exchange-proof.md) shows that one side may skip them. The full load has no room under its limit, so the change had to save time without raising replication.

**The outcome.** Ranks by side take 14 to 17% off `match`, and are in the product. They add 0.02 to 0.03 to replication, which other changes must win back.
Keeping the ranks by depth adds no byte, and gains nothing on `ledger`. [That patch](shallow-pairs-depth.patch) has the deeper sketches omit the shallower half of the sent points. It needs `Index::join_omitting`, and the exchange as it was before sides.

## The figures

`kestrel knn` on 32 otherwise idle EPYC cores with AVX2, in turn with `08b52fe`, three times each. Each figure is the median of the CPU seconds, with the range. Every digest equals that of `08b52fe`.
*Dense* is 4.8M neighbouring points of `ledger`, at the density of 1.2 billion.

| | `ledger` 8M, 32 regions: `match` | Job | Replication | Dense, 8 regions: `match` | Job | Replication |
|---|---|---|---|---|---|---|
| `08b52fe` | 290 (285 to 298) | 554 | 1.742 | 116 (112 to 120) | 260 | 1.169 |
| Depth | 295 (284 to 296) | 549 | 1.742 | 112 (101 to 113) | 252 | 1.169 |
| Sides | **249** (247 to 261) | 501 | **1.774** | **96** (92 to 101) | 240 | **1.187** |
| Sides, and `widest` in `profile.rs` times 1.3 | 254 (239 to 265) | 500 | 1.758 | 106 (98 to 106) | 247 | 1.173 |

The home search, which did not change, varied by about 10% between runs, so the jobs' totals say less than `match` does. With depth, `match` took 48.6 s against 50.3 on `encoder` 4M, and 0.1 s either way on `cards`.
Sides were not timed on those two. Asking for AVX-512 changed no time on that machine, which probably lacks it, so **there is no figure for AVX-512.**

## Where the bytes go

Bytes for each point of `ledger` 3M, in 12 regions:

| | Refinements | Details | Answers | Replication |
|---|---|---|---|---|
| Ranks by depth | 6.98 | 22.35 | 10.70 | 1.349 |
| The side that sends more is thin | 8.25 | 23.88 | 9.49 | 1.364 |
| The side that sends fewer is thin | 7.76 | 23.91 | 9.72 | 1.362 |

More points must go on, since depth picks the end that stands for many pairs, and a side does not. Neither choice of side avoids that. The patch makes the side that sends more thin.

## A mask or a thinned index

Each run of the thin side's sketches was searched three ways in turn, on one thread of a busy Xeon with the AVX2 kernel. Times are shares of a search of the whole index.

| | Mask | Thinned index | Building it |
|---|---|---|---|
| `ledger` 3M, 12 regions | **0.55** | 0.46 | 0.24 |
| Dense 2.4M, 6 regions | **0.45** | 0.34 | 0.11 |

Building takes about 90 ns a point, and was counted once for each run of about 6,000 to 11,000 sketches. Kept for a whole border it would cost less, but hold `3 × dim + 12` bytes a point for each border in hand.
The mask holds a bit a point of one patch for each thread, so we chose it. It leaves omitted points out of the planes' fronts, and skips leaves and groups that have no others. Those points still pass through the sieve.

## Masks with ranks by depth

A sketch may omit every local point of lower rank. We split each block at ranks below which these shares of the receiver's sent points lie, and timed the join against the unsplit block, as above.

| Split at | 0.3 | **0.5** | 0.2, 0.55 | 0.35, 0.7 | 0.15, 0.35, 0.65 | Five places | Sides: the mean of thin and full |
|---|---|---|---|---|---|---|---|
| `ledger` | 0.96 | **0.92** | 0.93 | 0.92 | 0.95 | 0.99 | 0.84 |
| Dense | 1.02 | **0.96** | 0.99 | 0.97 | 0.99 | 1.03 | 0.88 |

A split seems to cost nearly what it saves, probably because sparser queries share their planes less well. It paid only where a region sent over about 6% of its points across one border.
In 32 regions a border is smaller than in 12, which may be why the whole job then gained nothing.

## Wrong guesses

- **That ranks by side would send about the same bytes.** [fewer-bytes](fewer-bytes.md) had modelled 1% more in the later passes. It is about 4%.
- **That tiers of depth would keep most of the gain.** We had expected 0.80 of the join, and the first third of the runs showed 0.90 to 0.91.
- **That a longer support radius would pay for the sides.** It pays for half to three quarters of their bytes. It was not timed without them.

## What is left

- [sketch-precision](sketch-precision.md) has what won the bytes back, and how `balance` uses the sides.
- Two fronts for each plane, one of them masked, would let ranks by depth omit points without splitting a block. It was not tried.

## How far the patches were tested

- **Depth** passed both crates' tests, `test_exact.py`, `test_forecast.py` and `test_dense_groups.py`, and 282 fuzzed jobs.
- **Sides** passed the tests of `kestrel-rounds`, `test_forecast.py`, `test_dense_groups.py` and 74 fuzzed jobs.
  `any_rule.rs` caught each of three planted errors: two thin sides, sketches of rank zero that omit points, and a mask that does not allow for repeats.
