# Dense regions, AVX2, and each pair both ways

At 1.2 billion points a region is a piece of one merchant: a flat cloud of 3 to 9 dimensions, with faint noise in all 24. The cluster's
machines have only AVX2. [The first search](search.md) was tuned on small merchants with AVX-512, and on such a piece took up to 16 µs a point.

Figures are CPU µs a point for the search alone, on one thread of the shared Xeon, with AVX2 unless they say otherwise. `d9` is
750,000 points of `bench/dense_region.py 9`, and so on. Small differences were judged by running the variants at once on one CPU.

| Three runs, alternately, a fresh seed | AVX2, `d70d27a` | AVX2, `0d8c366` | AVX-512, `d70d27a` | AVX-512, `0d8c366` |
|---|---|---|---|---|
| d3 | 3.25, 2.74, 2.71 | 2.06, 1.86, 1.86 | 2.35, 1.51, 1.45 | 1.35, 1.82, 1.27 |
| d4 | 2.80, 2.71, 2.64 | 2.00, 2.27, 1.85 | 2.04, 1.62, 1.49 | 1.21, 1.64, 1.27 |
| d6 | 5.08, 5.45, 4.68 | 2.57, 2.72, 2.53 | 3.25, 2.71, 2.78 | 2.07, 2.89, 1.91 |
| d9 | 16.4, 15.3, 15.9 | 6.91, 6.74, 6.99 | 6.90, 7.11, 6.54 | 4.75, 4.25, 4.48 |

Building adds about 0.25 to each. Each run checked 8 rows against brute force. Other shapes, one run each, old and new: k = 1, 1.6 and 1.1;
k = 100, 15.9 and 16.5; k = 1,000, 177 and 150; noise of 96 dimensions, 119 and 92; the portable kernel, 15.7 and 13.3.

## What the profile said

A query of d9 was sieved against 475 leaves, at about 52 cycles each, where the products need 16. As much again went on box tests, on
lists, and on coarsening each leaf anew for every batch. In d3 and d4 the noise holds most of a distance, so the sieve needs all 24
coordinates, and a whole cell's bytes were too coarse for that: it fell back on 16 bits, and then the measuring repeated its work.

## 1. Bytes for each group, and a query in each lane (`5dd1a3b`): d9 from 16.5 to 10

- **Each group of 1,024 points has its own byte frame**, made once. That is fine enough everywhere, so the 16-bit sieve is gone. It costs
  28 more bytes a point.
- **On AVX2 a point's sum stays in 16 bits**, which takes 48 operations a leaf for 10 coordinates, against about 80. Sums may wrap; the
  proof that this can only let more through is in `layout/bytes.rs`.
- **Box tests have a query in each lane**, so a comparison gives the very mask that compresses the list.
- **Finds are merged for 16 queries at once**, by networks of `min` and `max` with no shuffles and no long chain.

LLVM regrouped the AVX2 sums until they spilled, and gathered scalar masks into vectors only to take them out again. Empty `asm!` blocks
stop both, for about a tenth of those loops.

## 2. Planes, not k-means, through a large cloud (`b98a469`): d9 from 9.7 to 7.7

With the kernels near their limit, no setting gained anything (see below), and a search that was told every true radius beforehand was only
13 to 16% faster. So the waste was in the geometry. k-means cells, each on its own axes, have boxes that reach far into each other.

| | Groups a query, d9 | Leaves | d3 | d6 | d9 | encoder 1M | fashion 1M |
|---|---|---|---|---|---|---|---|
| k-means cells (`2c33623`) | 127 | 447 | 2.25 | 3.67 | 9.71 | 15.7 | 13.6 |
| One cell for the whole cloud | 62 | 320 | 4.17 | 3.05 | 7.29 | 10.5 | 13.4 |
| Planes; each cell on its own axes | | | 2.49 | 3.59 | 9.41 | 14.9 | 12.8 |
| **Planes; cells keep the cloud's axes** | 64 | 333 | 2.49 | 3.09 | 7.75 | 11.1 | 10.9 |

One cell has too coarse a frame for d3, and one thread would have to build it. Cells cut by planes are the top of the same k-d tree, with
a frame each. They turn their inherited axes only where two correlate strongly. **Our wrong guess** was that local axes must suit curved data
best: `encoder` and `fashion` gained about as much from parallel boxes as the flat clouds. d3 lost a tenth, to wider cells whose rounding often left
over 32 candidates to sort; ranking up to 64 in registers (`8b779cf`) won that back.

## 3. Measured rounding errors (`e7a5fb6`): 3 to 5% on AVX2

The bytes' margin assumed the worst rounding in every coordinate. Measuring each query's error and each group's greatest takes a third off it.
Tiles measured in full fell from 72 to 63 a query on d9, and from 100 to 73 on `fashion`. AVX-512, with its finer bytes, gained 2% at most.

## 4. Each pair both ways, where nothing prunes (`6f08b59`)

We expected this to help everywhere, but on paper it cannot: a box must then be tested against the longest reach of its 64 points, and
those reaches are not yet tight. We estimated a tenth on d9, and did not build it there.

Where boxes rule out nothing, that costs nothing. So 16 queries of each large cell try an ordinary search, and two cells whose queries sieve
three quarters of each other's leaves become *partners*. The ordinary search skips partners. Then each pair of their points is sieved once,
against the longer of two reaches, and the few that pass are inserted straight into both rows. Shortlists for all points at once would have
taken 900 bytes each; this takes 4.

| Noise, 300,000 points | 14 dimensions | 16 | 19 |
|---|---|---|---|
| One way | 24.8 | 38.5 | 58.7 |
| Partners at 0.9 of the leaves | 24.9 | 38.5 | 58.7 |
| **Partners at 0.75** | 24.9 | 39.0 | 42.7 |

On `noise` 1M with AVX-512, the whole command went from 116 to 71, nearly all by this. Pairs within one cell, and between regions, still
go one way.

## What gained nothing

These were tried in a working copy only, as each lost or tied.

| Idea | Result |
|---|---|
| Measuring 64 tiles first, and shortlisting them in a second loop | 3% faster on AVX2, 3% slower on AVX-512 |
| A row for each query when measuring, beside the columns | within 3% either way |
| Batches of 2,048 or 4,096 | within 2% on d9, up to 5% slower on `cards` |
| Seeding from 2 or 8 leaves; cells of 20,000 or 55,000; other shares of the tails | within the noise |
| Bytes that span 1.0 or 0.75 of a group's width, not 1.3 | the same, and up to 14% slower |
| Letting the allocator keep freed pages for 5 s | a third fewer page faults, 7% more memory, and no clear change in time |

`cards` at 4M gained least, 11 to 19%. Over a third of that command is not search, and the rest is spread over six steps.

## The tests can fail

Each change was planted alone, and `crates/search/tests/exactness.rs` run.

| Planted | Tests that failed |
|---|---|
| The group's rounding error left out; the query's | 5; 5 |
| Groups ruled out by the shortest limit, not the longest | 3 |
| Both ways: the points' own limits ignored; ties not ranked by id; one copy of a pile offered | 1; 1; 1 |
| No guard for a long query whose 16-bit sums wrap | 0, so a test was added, which fails |
| No cap on a point's squared norm in bytes | **0, even with that test** |

The last is a blind spot, and rests on its proof. Probably other wrapped sums then let the same tile through.
