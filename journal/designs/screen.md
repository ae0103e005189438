# A screen before the sieve

At the full load, `match` takes 174 of a node's 280 CPU seconds and the home search 60, on processors that have only AVX2. The aims were `ledger` 20M on 64 regions in 0.8 of the
CPU time of `9dd3fd9`, and `cards` 4M in that of `7134446`. **On AVX2 the join now takes 10 to 14% less time, and the search 8 to 12% less.** With other changes, the whole job took 0.85
on one seed and 0.76 on another. **`cards` gained nothing.** This follows [planes-for-groups](planes-for-groups.md).

Real calls to `Index::join` were recorded and replayed on a heavily shared Xeon that has no hardware counters. The variants of a comparison ran at once, pinned to one CPU. Equal builds then
differ by about 1%; on separate CPUs they differed by up to a third. `large` is a region of `ledger` 12M on 8 (1.5M points), and `small` one of 20M on 64 (350,000).

## The problem

With AVX2 forced, the sieve was 30% of the whole job's profile, and the leaves' planes with their fronts 13 to 14%. The sieve already worked on bytes, and ran near the limit of the vector units:
96 operations for a query and a leaf, 80 of them for the products of 10 words. That is probably why the last round gained less on AVX2, as it mostly cut the work *around* the sieve.
A sketch in `large` was sieved against about 700 leaves, and only 29 tiles passed. So the last words mostly confirmed what the first had shown.

## What was built

- **A screen** (`query/sieve.rs`). The same test on about 6 words tells only whether any point of a leaf passes. The 17 to 26% of queries that do are sieved as before.
  It needs no new margin, as the bytes' proof holds for any number of coordinates. It is used only behind planes, and only on narrow kernels.
- **It finds its own width** (`query/scan.rs`): a word fewer after a group in which it passed under 4% of its queries in vain, and one more above 12%.
- **Fewer shuffles.** A tag is just a visitor's number, so lists are written by a table and an addition. Visitors' rows are transposed four words at a time, and a block's mean and
  the planes' directions stay in 16 bits.

| µs a query | AVX2, before and after | AVX-512 |
|---|---|---|
| Join, `large` | 25.2, 21.8 | 14.9, 15.0 |
| Search, `large` | 19.0, 16.8 | 11.2, 11.2 |
| Join, `small` | 7.83, 7.03 | 4.82, 4.87 |
| Search, `small` | 8.34, 7.65 | 4.91, 4.98 |

The whole command on AVX2, with both builds on the same cores at once and equal digests, in CPU seconds before and after: `encoder` 4M, 116.7 and 105.0; `habits` 4M, 56.5 and 53.2;
`noise` 300,000, 17.2 and 17.3; a curved cloud in 128 dimensions, 27.2 and 27.4. In four such runs `cards` 4M took 0.99, 1.01, 1.03 and 1.03 of its time. It sieves few leaves: measuring,
shortlisting and ranking are 28% of its profile, and the kernel and copies of memory 17%.

## Tried and dropped

| | Result |
|---|---|
| A fixed width for the screen, by the energy that it leaves out | The best share was 0.14 in one region's join and 0.27 in its search. Adapting tied in the join and gained up to 3% in the search. |
| Keeping the screen's sums, so that the sieve adds only the other words | 0 to 3% faster, for a buffer and a change to the proof |
| Unrolling the products while LLVM may reorder them | It spilled: no gain in the join, where keeping their order gained 12%. |
| Planes on fewer words, or on all | 16% more leaves and 7% slower; 3% fewer leaves |
| The sieve on 11 words in place of 10 | no gain |
| Each cell on its own axes, or turned more readily | 1 to 4% slower in the join and 2 to 17% in the search; no gain |
| Twice the passes of trading, with 24 neighbours | 5% fewer leaves and 0 to 3% less time, for 0.4 µs a point of building |
| Bytes that span 1.2 or 1.7 of a group's width | The join is 8 to 11% slower and the search 3% faster; both are 0 to 3% slower. |
| Queries' bytes to ±127; to ±110, with points' a sixth finer | no gain; 3 to 6% slower, as more sums wrap |
| The last, with the sums offset so that they wrap later | 0 to 5% faster in the join. Not kept: it changes two proofs. |

Planes with no margin for the bytes, which would be wrong, pass 10% fewer leaves. That bounds what finer bytes can give them. These were only counted on paper, and came out within a few percent of a tie:
planes on the queries' bytes, a screen on each group's own axes, a second plane for each leaf's survivors, and a fixed-width code for the sketches that a receiver keeps between passes.

**Wrong guess.** From the counts of operations we expected a fifth off the join. The sieve and its screen together fell by about a sixth in `small`, and the planes by a tenth.

## Against `9dd3fd9`

The commits ran alternately on an otherwise idle virtual machine with 32 cores of an AMD EPYC (Zen 3), twice each for a seed, with no warm-up. Each dataset had one digest.
The newer commits hold more than this change: `a9aec15` also walks the plan faster.

| CPU seconds | Newer commit | `9dd3fd9` | Newer | Ratio of sums | Ratio in the round of `match` |
|---|---|---|---|---|---|
| `ledger` 20M, 64 regions, seed 80311 | `afa104b` | 1,613, 1,507 | 1,328, 1,332 | **0.85** | 0.78 |
| The same, seed 80312 | `a9aec15` | 2,308, 2,339 | 1,837, 1,709 | **0.76** | 0.69 |
| `cards` 4M, seed 80311 | `afa104b` | 27.8, 28.3, 26.7 | 24.3, 25.6, 25.3 | 0.91 | |
| The same, seed 80312 | `a9aec15` | 26.0, 26.8, 26.3 | 25.9, 25.3, 26.5 | 0.98 | |

So the aim for `ledger` is met on one seed and missed on the other. The second is harder data, and its host was busier in three of its four runs. The planning round has grown from 7 or 8 CPU seconds to 32 to 39,
and the round of answers by about 15%. `cards` was not run beside `7134446` again, but its 25 seconds are what [missed that aim](../measurements/against-9dd3fd9.md) before.

## The tests can fail

Each change was planted alone in the screen, and `the_screen_keeps_a_point_exactly_on_the_limit` failed: no margin for rounding; the norm of all the words in place of its own;
the limits of only half a leaf's points; and a tag kept from the padding, once the test also refused a point that is found twice.
