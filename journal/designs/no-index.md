# Few points or few queries: no index

## The problem

After [the fixed costs were cut](small-calls.md), 1,000 × 384 still took three times as long as in Faiss. A third of the call built a tree that the product of bytes ignored, and a fifth kept lists of candidates.
Ten queries against 60k × 784 took 0.52 s, of which building was 0.3.

All times are from four cores of a Xeon at 2.8 GHz with AVX-512, on a machine whose load was from 45 to 200. One build's times varied by a factor of two, so only comparisons made in turn mean much.

## The floor, and the design

At 32 multiply-adds a cycle, all pairs of 1,000 × 384 take 4.3 ms of one core in float32, with nothing to prepare. That is also Faiss's floor. We then pay about 2.5 ms for exact distances, which it does not compute.
Using each pair for both its points would halve the product. That was not built.

`crates/search/src/query/flat.rs` multiplies 64 queries by 2,048 points at a time, with a query in each lane. It keeps no heap.
The points are dealt to 4k classes, and the k-th lowest of the classes' minima bounds the k-th distance, which should let about 1.15 k points pass.
If too many pass, or a sum could overflow, it gives up and the index is built after all. Its tests fail if the margin is cut to a thousandth, or the allowance for underflow is removed.

## When it is used

CPU milliseconds of a whole call, without an index and then with one, for k = 10.

| Points, queries | 3 dimensions | 24, of rank 6 | 96 | 512, of rank 16 |
|---|---|---|---|---|
| 30k, 128 | 9; 11 | 10; 17 | 27; 87 | 92; 221 |
| 30k, 512 | 21; 12 | 25; 20 | 61; 95 | 208; 626 |
| 30k, 2,048 | 65; 48 | 90; 34 | 169; 141 | 664; 316 |
| 2,048, 30k | 81; 171 | 90; 142 | 173; 351 | 738; 612 |

We first took it for up to 2,048 of either, by counting only the product. The third row shows that this was wrong. The limit on queries now grows with the dimension, from 132 to 1,024.
It ignores k, so 128 queries in 3 dimensions with k = 120 still lose, by 22 ms to 12.

## What each step gained

| Step | Case | Before | After |
|---|---|---|---|
| No index, with the next row | 1,000 × 384, the peer's time over ours | 0.27 | 0.75 |
| | 1,000 × 3, the same | 0.15 | 0.32 |
| | 10 queries against 60k × 784 | 0.52 s | 0.10 |
| A job of up to 4,096 rows starts no thread to wait on | 2 points, timed minutes apart | 3.8 ms | 0.9 |
| Candidates listed without a branch, and no buffer zeroed | 1,000 × 3 on one thread, the engine's best time | 1.37 ms | 1.02 |
| No plan for up to 65,536 queries | 60k queries against 1M × 24 | 0.76 s | 0.52 |
| No plan, no index and no copy of the points | 100 queries against 3M × 3 | 1.1 s | 0.51 |

An index whose own points make one batch now shares it among threads. That was not timed by itself.

One edit made the compiler keep the product's sums on the stack, and 1,000 × 384 went from 10 ms to 26 on one thread. The loops over the sums are now written out, in a function of their own.
With AVX2 that search takes 14 to 21 ms, and with the portable kernel 53. NEON has not been timed.

## Against the aims

[The benchmarks](../../docs/benchmarks.md) have the whole of `make peers`. Every large case meets its aim there. **The three small ones are missed, and no floor prevents them.**

| | The peer's time over ours | Aim | What is left |
|---|---|---|---|
| 1,000 × 384 | 0.94 | 1 | Each pair is multiplied twice. |
| 1,000 × 3 | 0.42 | 0.5 | A call on two points takes half of pykdtree's whole time, or more. |
| 1,000 queries on a built index of 1M × 3 | 0.87 | 1 | Nothing was changed, and no function has over a sixth of the time. Against pykdtree's 2.2 ms on a quieter machine, it was 0.49. |

Faiss was slower for k = 15 than for a large k on the same data, here and in the run before, and we do not know why. One of its three runs on the first sentences was also paused, which spoils that sample.
Against its best time at any k, those sentences would give 10.1 where the aim is 10, and Fashion-MNIST 7.9 where it is 12.

The cases marked "other" were added as shapes that nothing was tuned to. The two worst were 100 queries against 500k × 96, at 0.09, and 10 against 200k × 256, at 0.22.
They led to the last two steps above, and now give 1.25 and 0.70, so they are no longer untouched. Of the remaining nine, three lose: 300 × 768, 2,500 × 128, and 10k × 2 in float64.
