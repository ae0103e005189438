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

Segments are cut by planes across a region's widest direction, from the sample. No bound rests on them: a bad cut costs memory or time.

**Real runs** of `broad` with scores, in one process on 8 cores, at `5478033`. Both passed the independent verifier.

| Points | Regions × segments | `--memory` | Peak resident | Seconds | CPU seconds |
|---|---|---|---|---|---|
| 32M, a region of the full load's plan, with no exchange | 1 × 5 | 4 GiB | 2,798 MiB | 371 | 2,319 |
| 24M | 2 × 5 | 1,600 MiB | 1,101 MiB | 297 | 1,538 |

## Repeats travel once

Where most points have exact twins, each copy travelled by itself, and each was a candidate for every other. `binary_features` cost 6 times the CPU time of one region, and `rare_categories` 22 times.
Now the exchange and the join deal in distinct vectors. A vector's first copy is sent, with the ids of up to k copies if it is wanted, and its other copies share what it finds. A vector's copies all
have the same radius and the same neighbours abroad, so nothing is lost. This removed the join's case for copies with different radii.
