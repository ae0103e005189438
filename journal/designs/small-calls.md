# The fixed costs of a small call

A search of 2 points took 4.7 ms, and one of 1,000 points of 3 dimensions 5.9. In a profile of the second, Linux had 36% of the time, Python 28% and the engine 25%.
Each call started a pool and three more threads, and made and removed a folder. All times are from three cores of a Xeon that other work kept very busy.

## What changed

- A small job borrows the pool that `kestrel.Index` keeps, and nothing watches its memory. A large one still ends its threads, so that the allocator can free what they held.
- The engine makes the temporary folder when the first scratch file needs it.
- Ids are read on the caller's thread, and an index's search starts in its pool, without a thread in between.

The changes were not built apart. Under Python's profiler, a call on 2 points went from 6.4 ms to 3.0: the engine's part from 3.3 to 1.7, the folder from 1.0 to 0.1,
the ids from 0.3 to under 0.1, and reading the container's limit from 0.4 to 0.2.

These are the medians of six runs of the cases of `make peers`, old and new in turn, with their ranges.

| | Before, ms | After | Ratio before | After | Aim |
|---|---|---|---|---|---|
| 1,000 × 3 | 5.4 (4.2 to 7.9) | 3.3 (2.1 to 4.9) | 0.13 to 0.20 | 0.21 to 0.38 | 0.5 |
| 1,000 × 384 | 15.9 (11.8 to 19.9) | 15.6 (11.6 to 21.9) | 0.31 to 0.44 | 0.29 to 0.56 | 1 |
| 1,000 queries on 1M × 3 | 5.4 (4.4 to 7.0) | 5.3 (3.9 to 6.8) | 0.69 to 1.12 | 0.86 to 1.31 | 1 |

Only the first gain is beyond the noise. In three further pairs the second case's CPU time went from 34, 37 and 34 ms to 28, 28 and 33, and a single query's from 1.0, 1.9 and 1.4 to 0.6, 1.0 and 1.1.
The third ratio is no gain of ours: pykdtree took 3.0 to 7.8 ms here, and 2.2 on four cores earlier.

## What was left

No floor of the hardware prevents the aims. Until [such calls stopped building an index](no-index.md), the time went here:

- **1,000 × 3.** A call on 2 points still takes about 2 ms, which is all that the aim allows. The search takes 1.6 ms more, nearly all on one thread, as 1,000 points are one batch.
- **1,000 × 384.** Building takes 4 ms, nearly all on one thread, and the search 7. The product itself would need 0.8 ms of one core at its measured rate. Pruning and delivering candidates take a fifth of the call.
  We guessed that the principal axes were most of the build. But 512 × 96, which has the same axes to find, is built in 1.3 ms, and each further 1,000 × 384 costs 2.1.

Sending small calls through `kestrel.Index` would skip the job's costs, but their reports would lose the digest and the plan.
