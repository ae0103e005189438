# Keeping to `--memory`

## The problem

A job could take twice its limit. At `--memory 512MiB`, 8,000 vectors of 4,096 dimensions peaked at 1,132 MiB, and at 256 MiB, 100,000 points of noise with
k = 300 peaked at 478. Segments make a region of any size fit, but only if the planner's figure for a task is true.

## How it was measured

A temporary build counted the bytes that were allocated, and read the kernel's peak resident size after each stage. All figures are single runs
on a machine with two runnable threads to each core, so CPU times are rough.

## The causes

| Cause | Seen | Mend |
|---|---|---|
| The allocator kept freed memory. | The long lists: 223 MiB allocated, 477 resident. Freeing at once gave 276, and without huge pages too, 258. | Freed memory is kept only while the process is under 65% of its limit (`crates/python/src/allocator.rs`), and in a worker, under half of the node's. Under a limit of 640 MiB [none is kept](../bugs/region-sample-outgrew-memory.md). |
| A thread's columns grow with the dimension. | 192 MiB at 4,096. A batch writes a hundredth of them, but huge pages make all resident. | They are in the budget, so wide vectors get fewer threads. A limit too small for one thread is refused. |
| `shrink`, `merge` and `finish` held all of a segment's pairs twice, and `finish` all its lists. | On noise in two segments, half of all neighbours are such pairs. | They work a part at a time, and read only that part's matches in other segments. |
| A receiver took 20 MiB for each thread, and a wave a quarter of the memory, by the size of a sketch. | `measure` on `broad`: 57 MiB where the model said 35. | Searches take at most an eighth of a task's memory. Waves are a third as long after the first pass. Tasks that run together share the memory out. |
| Nothing was set aside for the interpreter. | About 43 MiB. | An eighth of the limit is, up to 64 MiB. So under about 350 MiB, a part of the interpreter comes on top. |

## The model against each stage

`memory_per_point` allows 452 bytes at 24 dimensions, k = 20 and four parts. These are the bytes allocated for each point of the largest segment, threads' buffers included.

| | index | search | match | measure | shrink | answer | merge | finish | scores |
|---|---|---|---|---|---|---|---|---|---|
| `ledger` 20M, 4 regions of 4 segments, 8 threads | 215 | 237 | 246 | 356 | 146 | 277 | 132 | 309 | |
| `broad` 4M, 16 regions of 3 segments, 1 thread | 333 | 369 | 405 | 548 | 381 | 488 | 321 | 488 | 238 |

The second row has a replication of 2.0, like `broad` at the full load, but segments of only 88,000 points. Of each of its figures, about 120 bytes (the excess of its `index`)
do not grow with the segment. So we estimate that a large segment's `measure` takes about 430, and its scores 120 and the 150 of the result file that a worker holds whole.

## What it costs

Every part reads every segment of its region. On `ledger` 4M in 4 regions, one segment took 136 CPU seconds; four segments in 2 parts, 171; and in 16 parts, 230.
So segments are sized to fit in four parts, where they used to be as large as sixteen allowed.

`ledger` 20M with `--regions 4 --threads 8`, in 1 GiB (four segments of four parts) and in 32 GiB. All runs gave one digest.

| | Peak MiB in 1 GiB | CPU seconds | In 32 GiB | Ratio |
|---|---|---|---|---|
| Freed memory goes back from 40% of the limit | 683 | 1,420 | 807, run later | 1.76 |
| From 65% | 748 | 1,249 | 813, started together | 1.54 |
| **And a part's points are not arranged again for each other segment** | **746** | **1,203** | **856**, started together | **1.41** |

The ample runs differ by chance alone, so the last ratio may be nearer 1.45. The wall time is 2.5 times the ample run's or more, since one region runs at a time,
and one thread reads each segment.

On a cluster of two nodes of 768 MiB, `ledger` 4M with scores ran in two segments of five parts. The workers peaked at 630 and 535 MiB, of which 150 were
there before the job. The plan said 438.

## What was left

- The pairs that other *regions* find for a segment are held whole. The planner [now counts them](../bugs/pairs-abroad-overran-memory.md), as far as its probes see them.
- So are the k nearest *hubs* of each local point, from each sender. Only the search for them is bounded, to k ÷ 4 matches for each point at a time. It had no limit, and a bot at the centre of
  20,000 points in 64 dimensions peaked at 396 MiB of 128. It now peaks at 122, in up to 2.7 times the CPU time on such data.
- The model is an estimate. Two inputs that passed it a little proved to pass it more as they grew, and were mended: [regions of about k points](../bugs/short-regions-outgrew-memory.md), and [wide vectors](../bugs/probes-outgrew-memory.md).
- An index is copied once more to be saved. Building it takes the same two copies, so streaming it would lower no peak.

## Wrong guesses

- [one-process](one-process.md) says that the allocator was not the cause of the overrun with long lists. It is now nearly half of it.
- That the fewest segments are the fastest. The parts that they need cost more than another segment.
