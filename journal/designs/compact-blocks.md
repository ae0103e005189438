# Sorted queries, and blocks that end at gaps

**The problem.** At the full load `match` is about 60% of all CPU time, and the home search 20%, on processors with only AVX2. The aim was a whole job in 0.8 of the CPU time of `08b52fe`,
from 0.91. This follows [screen](screen.md).

**The outcome.** A join takes 0.80 to 0.89 of its time, and a home search about 0.95. **The whole job still misses its aim:** see [below](#against-08b52fe).

## How it was timed

Real calls to `Index::join_omitting` were recorded, cut to the 35,000 queries that one thread gets, and replayed. `cd68bf7` and the new code ran at once, pinned to one CPU of a busy Xeon (Ice Lake) with AVX2
forced, and every row was compared. A ratio repeats to about 0.02. **Nothing here was timed on an AMD processor.**

- `big` is two of six regions, of 2.3M and 2.7M points, of 16M neighbouring points of `ledger` at the density of 1.2 billion. A sketch takes about 30 µs there, as at the full load.
- `dense` is three of 32 regions of the same points, `ledger` four of 64 at 20M, and `encoder` two of 8 at 4M.

## What a sketch costs

The operations are counted from the source, for `big` before this change.

| Step | For each sketch | Vector operations |
|---|---|---|
| Turning it to patches' frames (an estimate) | 60 patches | 6,000 |
| Groups' boxes and planes, with their fronts | 1,700 groups | 14,000 |
| Gathering and coarsening | 300 groups | 9,000 |
| Leaves' planes, with their fronts | 4,800 leaves | 24,000 |
| The screen | 660 leaves | 39,000 |
| The sieve, and measuring | about 110 leaves, and 32 tiles | 12,000 |

At three operations a cycle and 2.8 GHz, that is a floor of 12 µs on a core of its own, and 25 µs on one of two busy threads of a core. We measured 25 to 37. So faster loops could give little, and fewer pairs had to be tested.

The waste was in the order of the queries. A sender writes its sketches grid by grid, and [sketch-precision](sketch-precision.md) gave a border more grids. So the queries that shared a plane lay farther apart than they
did when [planes-for-groups](planes-for-groups.md) found that sorting gained 1%.

## What was built

Each row adds to those above it. Times are shares of the old code's.

| | Leaves screened, `big` | Join, `big` | Join, `ledger` | Search, `ledger` |
|---|---|---|---|---|
| Before | 658 | 1 | 1 | 1 |
| The screen names the tiles that pass, and only those are sieved. A plane's test takes fewer instructions | 658 | 0.98 | 0.98 | 1.02 |
| A join sorts its queries, by cuts alone (`layout/kd.rs`) | 636 | 0.96 | 0.97 | |
| Visitors are compressed from the columns that the plane has just read. The screen has its own margin. A tighter allowance for the points' radii (`layout/bytes.rs`), which alone gives 0.015 | 636 | 0.91 | 0.92 | 0.99 |
| Runs of 512 queries trade with their six nearest | 606 | 0.88 | 0.88 | |
| A block has 24 to 96 visitors, and ends at the widest gap in their order (`query/block.rs`) | 527 | 0.85 | 0.85 | |
| Prefetches are spread over the screen's loop (`query/fetches.rs`). A run that passed the last plane skips the next box | 528 | 0.82 | 0.86 | 0.98 |
| A hit's query is prefetched, and one or two finds are absorbed singly | 528 | 0.84 | 0.83 | 0.95 |

In the end the join took 0.81 on `dense` and 0.89 on `encoder`. With AVX-512 the four joins took 0.85 to 0.91, and their searches 0.97 to 0.99. Other home searches with AVX2: `cards` 1.00, `habits` 0.94, `broad` 0.95,
`noise` 0.93, three dimensions 1.00, and curved clouds of 64, 128 and 512 dimensions 1.00, 0.96 and 0.99.

`match` also searches up to 35,000 of one sender's sketches together, where it could take 8,700. With calls of 9,000 and of 35,000, the new code took 0.86 and 0.84 of the old on `ledger`, and 0.91 and 0.88 on `encoder`.

Scouts run the same code, but were not timed. The owner's sifting is unchanged, so its share of a task has grown by about a fifth.

## Against `08b52fe`

`kestrel knn` with both commits at once on the same four busy cores, once each, with equal digests. The newer commit also has [shallow-pairs](shallow-pairs.md), and dearer codes for its messages.

| CPU seconds, before and after | Job | Ratio | `match` | `home` | `sketch`, `refine`, `shrink` and `complete` |
|---|---|---|---|---|---|
| `ledger` 7.5M, 32 regions | 546, 472 | **0.86** | 270, 174 | 146, 142 | 36, 66 |
| `encoder` 4M, 8, seed 42 | 173, 157 | **0.91** | 61.8, 44.0 | 66.4, 61.7 | 10.6, 17.5 |
| `cards` 4M, 8, seed 42 | 36.0, 35.6 | 0.99 | | 24.2, 23.6 | |
| 2.1M of the dense points, 6 | 81.0, 67.2 | **0.83** | 32.6, 20.8 | 31.5, 28.2 | 3.4, 6.2 |
| The same with AVX-512 | 81.3, 71.4 | 0.88 | 31.9, 22.0 | 29.9, 28.0 | 3.9, 7.4 |
| `encoder` 4M, 8, seed 0 | 118, 113 | **0.96** | 33.7, 26.3 | 50.3, 50.8 | 7.5, 12.5 |
| `habits` 3M, 8 | 39.4, 36.5 | 0.93 | 4.3, 3.4 | 23.2, 20.5 | |
| `cards` 3M, 8, seed 0 | 23.0, 23.7 | **1.03** | | 16.3, 16.9 | |

In the first three rows each job had four threads, so both shared every core. In the rest each had two, and those rows are rougher. `ledger` was not run at 20M.
Had the last column not grown, `ledger` would be at 0.81 and the dense points at 0.80.

The planner's prices were not fitted again, which needs a quiet machine. Beside the first round, it forecast the later rounds about 1.3 to 1.5 times too long in three of these jobs.

## Tried and dropped

| | Result |
|---|---|
| Sorting queries as an index is built | About the same leaves and a tenth more visitors, for about 0.7 µs a query in place of 0.3 |
| Trading with 12 runs, in four passes, with twice the trades at each cut | 2 to 4% fewer leaves |
| Trading among each 64 or 128 queries | 2 to 3% fewer leaves, and under 1% once runs trade |
| Blocks that end at the tile of visitors nearest to a run's end | 6% fewer leaves, where exact ends give 13% |
| Blocks of at most 64 | 4% fewer leaves, a quarter more fronts, and 1% slower |
| Batches of 4,096 in a join; of 8,192 in a search | 3 to 5% slower; a tie, or 5% slower |
| Planes on all words | 6% fewer leaves; no gain from part of that |
| An index that trades in 4 passes with 32 neighbours; in 10 with 48 | 6% fewer leaves for 1.4 µs a point; 9% for 4.3 µs |
| Each patch on its own axes | A screen that is a word shorter in `big`, but 14% more leaves and 38% more groups |
| Bytes that span 1.15 of a group's width | The search gains about 1%. The join measures twice the tiles |
| Seeding from 8 or 16 leaves; absorbing after 4 or 16 finds | ties |

Two bounds were counted. Fronts with no margin for the bytes would pass 10% fewer leaves. Without the longest 5% of each group's radii a join would pass 20% fewer, but we estimate that a second index for those points would cost as much.
These came out as ties on paper: planes on the queries' bytes, a front for each tile, screening only the 16 points nearest to a front, and guessed first radii with a second search where the guess fails.

## Wrong guesses

- **That sieving only the tiles that pass would save a tenth.** It saves about 2%, since listing a tile and finding its query take as many instructions as its products.
- **That loops would be unrolled.** One that LLVM left rolled hid most of the gain of the new blocks, and one that spilled made 128 dimensions 9% slower.

## The tests can fail

Each error was planted alone, with the AVX2 kernel.

| Planted | Failed |
|---|---|
| 3% off the screen's margin; the points' part of it for one word fewer | `the_screen_keeps_a_point_that_rounds_away_from_its_query`, which was added because the tests on the limit missed the second kind |
| The query's part of that margin left out; a penalty on points that are kept | `the_screen_keeps_a_point_exactly_on_the_limit` |
| Half of the second term of `E` | That test, and `planes_keep_a_point_exactly_on_the_limit` |
| Half of `t` on the points' side; 3% off a plane's lead | The planes' test |
| A front moved by 100 steps | Both. **Neither saw 60 steps,** which is within the slack of the bytes' margin on their points |
| A find absorbed singly with its upper bound for its lower; a reach from one neighbour too few | `own_points_get_their_true_neighbours` |
