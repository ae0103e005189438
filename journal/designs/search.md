# The search inside a region

Most of a job's CPU time is the exact search inside each region (`crates/search`). This is how it got
its first shape; [dense-regions.md](dense-regions.md) is how the cut into cells, the sieve and the merging were
then rebuilt, and [figures.md](../measurements/figures.md#each-core) has the present figures. Unless a table says otherwise, figures are CPU µs a point at 24 dimensions and k = 20, on
one thread of a 2.3 GHz Xeon (Emerald Rapids), seed 0, from
`cargo run --release -p kestrel-search --example speed -- FILE`.

`cards region` is 2.18M points of `cards` at 50M, cut out by k-means: what one node sees in the main
job. Its merchants are twelve times as dense as at 4M.

**How to time on a busy machine.** The load was often above 100 on 32 cores, and one binary varied by
30% from minute to minute. Variants *pinned to the same CPU and run at once* agreed to about 2%, since
they share every disturbance. They also share a cache, so they read slower than one alone would.
Compare figures only within a row or a sentence. Sweeps searched an evenly spread part of the points.

## The design, and what it was chosen over

- **Cells of up to 65,536 vectors, each on its own principal axes.** Merchants are flat clouds at all
  angles, so boxes on the input's axes prune little.
- **A batch of 1,024 neighbouring queries goes through each leaf together.** One query at a time would
  fetch each leaf for 64 pairs, and mispredict the end of every short loop.
- **16-bit integers, not f32.** They take half the bytes and instructions. Their arithmetic is exact,
  so the whole error is the one rounding into the frame, which has a short proof (`layout/frame.rs`).
  At 8,000 steps to a cell's radius, 22 to 24 candidates reach the f64 ranking, where 21 are needed.
- **A sieve on the leading axes first**, in bytes where the kernel multiplies them and the reach is long
  against their margin. It is chosen again for each batch and cell.
- **No branch on a single comparison.** Each stage writes masks, and the next compresses them to a list.

## Versions

| | plain k-d tree in f64, `11ce84a` | cells, 16 bits, `4b2ffb4` | + bytes, larger cells, prefetch, `fda5297` | + merging by 16, shorter chains, `05949b6` |
|---|---|---|---|---|
| cards 4M | 96 | 3.24 | 2.54 | 2.30 |
| cards region | | 3.72 | 3.15 | 2.90 |
| encoder 4M | 3,548 | 39.1 | 23.8 | 23.1 |
| fashion 4M | 2,723 | 46.4 | 32.5 | 28.7 |
| noise 1M | 50,088 | 189 | 126 | 128 |
| building, on top | 2.7 to 4.0 | 0.43 to 0.55 | 0.42 to 0.66 | 0.38 to 0.61 |

The first column was timed on its own, on a sample of the points. All are with the machine loaded.

For each query, shortly before `fda5297`:

| | cells | groups | leaves of 64 | tiles measured in full | ranked in f64 |
|---|---|---|---|---|---|
| cards region | 6.5 | 21 | 67 | 27 | 23.8 |
| encoder 4M | 73 | 448 | 1,299 | 80 | 21.9 |
| noise 1M | 27 | 987 | 15,403 | 285 | 22.3 |

On `noise` the search compares 8.4 pairs a nanosecond, **55% of the 15.4 that bare byte dot products
reach** on the same core (the example measures both). The rest is the four comparisons beside each 24
products, box tests that prune nothing there, and list keeping. AVX2 alone, at `ecda5dd`, before it had
a byte sieve: cards 4.2, cards region 4.5, encoder 58, fashion 74, noise 526. With the sieve it compares
2.5 pairs a nanosecond on `noise`, of 4.0. Portable: cards 34.

## The whole command

`bench/per_core.py`, at `344685e`, on a fresh seed and an otherwise idle AMD EPYC. Forcing AVX2 there
changed little, so it most likely has no AVX-512, and this was **before AVX2 had its byte sieve**. The
five datasets ran at once. Digests agreed between runs; these runs were not checked against brute force.

| | best peer (one run) | `kestrel knn`, 1 thread, three runs | ratio to the median | aim | AVX2 forced, 2 to 4 threads |
|---|---|---|---|---|---|
| cards 4M | 80 | 4.81, 4.74, 4.15 | 17 | 25 | 5.5 |
| botnoise 4M | 238 | 6.31, 6.05, 5.72 | 39 | 25 | 7.2 |
| encoder 4M | 2,115 | 55.4, 54.7, 54.9 | 39 | 60 | 58 |
| fashion 4M | 3,602 | 51.4, 50.3, 51.6 | 70 | 60 | 58 |
| noise 1M | 4,312 | cut off at 280 | 9, from the last column | 20 | 486 |

So on that processor `cards`, `encoder` and `noise` miss their aims. The cut-off also lost the runs on
16 threads, so scaling has not been measured on an idle machine.

## What was tried

| Idea | Result | |
|---|---|---|
| A first reach from the minima of 64 buckets (`query/seed.rs`) | cards region 9.16 to 3.33, cards 6.31 to 2.80 | kept |
| The same from 8 or 16 leaves, not 4 | 3.47 to 3.49 and 3.66 | no |
| Cells of up to 8k, 16k, 32k, 64k | an encoder query enters 307, 172, 108, 73 cells and 1,712, 1,511, 1,350, 1,270 leaves | 64k |
| Cutting along gaps down to 16k vectors, not 64k | cards 3.58 to 3.29 | kept |
| The same down to 4k | 3.78, with 14 times the skeleton | no |
| Pooling the small clouds of that cut | 3.50 | no |
| Batches of 256, 512, 1,024 | cards region 3.69, 3.61, 3.43 | 1,024 |
| Batches of 4,096 | encoder and fashion 7% faster, cards 4% slower | no: cards is the main job |
| Fetching the next leaf's leading words early | cards region 3.53 to 3.43 | kept |
| Fetching all of it | 3.47 | no |
| Appending finds and merging 16 at a time, not inserting each | 3.42 to 3.33 | kept |
| A byte sieve for AVX2, with 16-bit sums and so only 52 to 63 levels each way | noise 552 to 399, encoder 55.6 to 52.5, cards region 5.46 to 5.33 | kept |
| Gathering AVX2's four masks with packs | 2% | not worth its code |

**Wrong guesses.**

- *That a cell for each merchant would be a large gain.* Cutting down to 1,024 vectors did take the
  sieve's work on `cards` to a third. But the sieve was a seventh of the time, and each cell costs a
  k-means, a set of axes and a test by every batch nearby. It was slower.
- *That `cards` is bound by arithmetic.* It is bound by nothing in particular. On `cards region`:
  measuring and appending 11%, ranking in f64 9%, the sieve 10%, framing queries 7%, merging 6%, boxes
  5%, list keeping 5%, seeding 4%, and from 4 to 18% the operating system handing over fresh pages.
- *That inserting each find (55 instructions, 53 times a query) was worth a tenth.* Merging by 16 runs
  an estimated fifth of the instructions but gained 3%, because its network is one long chain.

**What the compiler did.** LLVM can split `vpdpwssd` into a multiply and an add, so the kernel uses the
saturating form, which cannot saturate here. `into_iter` on an array of vectors went through the stack
unaligned and cost 3%.

## Hard data

300,000 points each, building included: a line 1.0; Cauchy tails in 6 dimensions 2.1; scales from 2⁻¹⁰⁰
to 2¹⁰⁰ 7.8; a bot with 70% of the points 3.0; one outlier in a thousand at 10⁶ times the spread 3.6;
3,000 knots of 100 points 5.1; piles of 30 copies 0.5. On 200,000 points of `cards`, k = 1, 100 and 1,000
take 1.9, 23 and 265.

A query more than three radii from a cell that it still reaches used to measure all of that cell in f64; it now prunes by its
direction ([full-load-plan.md](../measurements/full-load-plan.md)). One case is exact but slow. Where neighbours are farther apart than the largest f32, no reach is finite:
30,000 points spread over the whole range took 1.2 ms each.

## The tests can fail

Each change below was planted alone, and `crates/search/tests/exactness.rs` run (then 9 tests).

| Planted | Tests that failed |
|---|---|
| The frame's margin removed | 5 |
| The frame's margin halved | 2 |
| The bytes' margin removed | 4 |
| `>` made `>=` against a query's limit | 4 |
| `>` made `>=` when dropping candidates | 4 |
| Exact distances not widened to the floats on each side | 5 |
| Upper bounds without their extra subnormal | 4 |
| Ties not ranked by id | 4 |
| Hulls without the queries' offsets | 4 |
| A norm that overflowed taken as proof of distance | 0, so a test was added, which fails |
| `>` made `>=` between squared distances in steps | 0, rightly: the margin has half a step to spare |

They found one real bug before it was pushed. The norm that marks a leaf's spare lanes overflowed when a
distant query was added to it, so a lane with no point came within reach.

NEON passes the same tests under `qemu-aarch64` (at `05949b6`; the two largest were left out for time),
and gives the same order and skeleton as x86 on six shapes of 150,000 points. It has not been timed.
