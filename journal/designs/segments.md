# Regions larger than memory

**The problem.** Replication falls with the number of regions, and memory put a floor under that number: a region needed about 400 bytes a point, so 4 GiB held 8M.
On `broad` at the full load that forced 186 regions and a forecast of 2.84, where about 40 regions of 30M points would stay under 2. A nightly job has hours, and its limit should hold.

**The choice.** A region is stored as several indexes, its *segments*, and no task holds more than one. A segment sends by itself, to the task with the same number (its *lane*) in the other
region. That task searches all of its region's segments in turn, from the local disk. So a point crosses a border once, however many segments lie behind it, and only what passes between
regions counts as replication. With one segment the code is the same and the loop runs once.

| Option | Why not, or why |
|---|---|
| Trim each stage: merge a part at a time, and leave the exact vectors on disk | About 150 bytes a point, by reading. That holds 24M points, which `broad` needs more than; and there would still be a floor. Not built. |
| Map the index and let the kernel page it | Mapped pages count as resident until something presses on them, so `--memory` could not be kept, and `measure` reads at random. Not built. |
| Keep small regions, and do not count the mail inside a group of them | A point would still be sent to each member of another group. We estimated 2.7 for `broad`. It also bends the definition. Not built. |
| One task for the region, looping over segments and streaming its outputs | Needs streaming writes, and a rewrite of scoring, whose tables grow with the region too. Not built. |
| Have a region's segments use the exchange among themselves | Their radii would be those of a small region when the sketches leave, so more would leave. Not built. |
| **A task for each segment; receivers loop over all** | Every stage's memory is that of a small region, scoring included, and the graph gains one width. |

The home search of a part takes its own segment first, and then each other one with the radii so far. What it finds there is kept as a remote region's answer would be, so merging needed no new case.

**What it costs.** A receiver reads every segment once for each *wave* of messages, and builds its search tables again. So waves take a quarter of the memory, where one segment needs only 130,000 points.
Scoring treats each segment as a region, so what it passes between a region's own segments counts as replication, about a byte for each neighbour that crosses. An id that a sender
already has is left out of an answer only within one lane.

Segments are cut by planes across a region's widest direction, from the sample. The planes only rule segments out, by a bound that holds for any plane, so a bad cut costs memory or time.

**Real runs** of `broad` with scores, in one process on 8 cores, at `5478033`. Both passed the independent verifier.

| Points | Regions × segments | `--memory` | Peak resident | Seconds | CPU seconds |
|---|---|---|---|---|---|
| 32M, a region of the full load's plan, with no exchange | 1 × 5 | 4 GiB | 2,798 MiB | 371 | 2,319 |
| 24M | 2 × 5 | 1,600 MiB | 1,101 MiB | 297 | 1,538 |

## Twenty million points on a machine

**The problem.** With ten times the points for the memory, a job took 1.6 to 3.4 times the CPU time for each point, and read its index up to 280 times. A region in segments got
sixteen parts for the sake of helpers, as any large region does, and each part read every segment twice: once to search it, and once to match.

All figures are CPU seconds with AVX2 on one thread, for 3.0M points of one trade of `ledger` at the full load's density, with scores. The machine was very crowded, so only the
jobs of one group compare: those ran at once on one core. Each is one run, and all had one digest.

| Regions × segments × parts | CPU seconds | Over the first | Reads of the index | Replication |
|---|---|---|---|---|
| 4 × 1 × 16, with ample memory | 124.3 | | 11 | 0.98 |
| 4 × 4 × 4, before | 159.1 | 1.28 | 48 | 0.93 |
| 4 × 4 × 4, with bounds on segments | 150.4 | 1.21 | 48 | 0.93 |
| 16 × 1 × 4, in the same memory | 127.2 | **1.02** | 11 | 1.20 |
| *Another group:* 16 × 4 × 2 | 165.3 | | | 1.23 |
| 64 × 1 × 2 | 147.8 | 0.89 | | 1.72 |

**A cluster now takes more regions before it takes segments.** The rule to prefer four segments dated from when the sketch exchange cost twice as much ([forecast](forecast.md)). A border
between regions sends one end of each pair, from half the depth. A border between segments is searched from both ends, to the whole depth. Regions also have scouts, and a lost
machine's several regions go to several others. So 1.2 billion points on 60 machines should be about 300 regions of one segment, which is near the 400 that have run at 1.73. That is an *estimate*.
Segments remain for when the limit on replication forces few regions, as it will at 21 billion, and for one process, which would have to scan its input to forecast borders.

**Where segments remain, they cost less.**

| Change | Gain |
|---|---|
| A region in segments has only the parts that its memory needs, or enough for eight tasks, and only two of them match. | On 4.2M points in 3 × 4, sixteen parts took 210 s and four 164, on different cores. At 4 × 4, reads fall from 144 to 40, by counting. |
| A point is searched for only in the segments that its ball may reach, by the planes that cut them. The proof is in `crates/partition/src/segment.rs`. A part reads no segment that none of its balls reaches. | With the next, 5% of the job. In one dense trade every part still reaches every segment. |
| `profile` searches each sampled point in its own segment first. It used to begin in the first, with no limit. | That stage takes half the time, and no more than with one segment. |
| The forecast charges 0.25 µs a point for each further read of a segment. | That is the 46 s of the first row over its 48 further reads in each of two stages, doubled for a disk. It was not fitted again. |

**What was not built.** Eight segments of sixteen parts, if a user asks for them, still read the index about 280 times.

| Option | Why not |
|---|---|
| One task for each *receiving* segment, which reads all the region's messages. | Each segment would be read once in each stage. But it would reply by itself, with its own k nearest, so more bytes would cross. And a stage would have to join the replies before each pass. |
| One task for the whole region in each pass. | Its outputs are held in memory until it ends: by an estimate, 1.6 GB of reverse bounds at 20M points. Nobody could help it. |
| The sweep's bytes for a whole region in memory, with the exact vectors on disk. | Each point has about 25 candidates to measure, at random places. The home search does not sweep one way, and more regions already cost 1.02. |
| Keep other segments in spare memory. | Where the planner chooses segments there is none to spare, so it would help only a layout that was forced. |
| Scouts for a region in segments. | Its helpers still need a whole copy, which among 60 regions is 0.017 of replication each. |

**The overrun of memory was not the segments'.** Workers of 307 MiB peaked at 322 to 338. They did so in the job's first seconds, where two tasks of round 0 each held a whole shard: until there was a plan, the schedule
counted their memory as nothing. It now counts them as it does `route`.

## Repeats travel once

Where most points have exact twins, each copy travelled by itself, and each was a candidate for every other. `binary_features` cost 6 times the CPU time of one region, and `rare_categories` 22 times.
Now the exchange and the join deal in distinct vectors. A vector's first copy is sent, with the ids of up to k copies if it is wanted, and its other copies share what it finds. A vector's copies all
have the same radius and the same neighbours abroad, so nothing is lost. This removed the join's case for copies with different radii.
