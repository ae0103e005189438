# Light copies

**The problem.** On 400 separate machines, work could not leave its machine. A helper needed a region's whole index, at 104 bytes a point, and the limit on replication had no room for one.
[exchange-proof](exchange-proof.md) shows that a rounded copy is enough to rule points out. This entry is about building that: `lighten`, the three scouts, and the owner's sifting.

**The outcome.** A copy takes 17 bytes a point, and a task that has leads writes the same bytes as without. Two aims were missed: sifting takes 7 to 14% of the unaided task and not 4%,
and the leads of a sketch take from 11 to 37 bytes, and not at most 11.

## The figures

CPU time on one thread of a busy Xeon with AVX-512, with k = 20. Each part ran unaided, scouted and sifted in turn, once, and its outputs were compared. A scout's share moved by up to 0.15 between runs, and a sift's by 0.03.
*Dense* is one of four regions of 13.4M neighbouring points of `ledger`, at the density of 1.2 billion. `encoder` is one of six regions of 6M.

| | Aim | Dense, 3.28M points | `encoder`, 1.00M |
|---|---|---|---|
| The copy, bytes a point | 17 | 17.2 | 16.5 |
| Home radii, bytes a point (they were 4) | | 1.2 | 0.9 |
| `lighten`, and decoding, seconds | 1 to 2 together, for 3M | 1.4 to 2.2, and 1.0 to 2.3 | 0.4 to 0.7, and 0.3 to 0.4 |
| **`search`** unaided, µs a point | | 27 | 10 |
| Leads a point, and their bytes | 35 bytes | 34, in 37.9 | 34, in 34.7 |
| Points that are marked | | 2.8% | none |
| The scout, as a share of the unaided task | 1.1 to 1.2 | 1.14 | 1.29 |
| The sift | 0.04 | 0.12 | 0.14 |
| **`match`** unaided, µs a sketch | | 38 | 8 |
| Sketches that the scout keeps; that it marks | | 95%; 0.2% | 39%; 0.06% |
| Positions a sketch | | 16.6 | 4.2 |
| Bytes a sketch: positions; kept sketches; in all | 11 | 19.4; 15.2; **36.5** | 4.9; 5.7; **11.4** |
| The same over the sketches' own bytes; over those of `matched` | | 2.1; 0.48 | 0.87; 0.52 |
| The scout | 1.1 to 1.2 | 1.10 | 1.08 |
| The sift | 0.04 | 0.07 | 0.10 |

The leads of `match` follow the share of sketches that survive. The dense region has at most three neighbours, and half a sketch a point. A region of the full load has many more, and was not measured.
Before sketches were sized by their chance to survive, the same dense region kept 50% of them, in 21.7 bytes each. A redone `match` then took 0.66 of the first, with nearly the same leads and the same sift.

A whole job of `encoder`, 1.5M points in 12 regions, took 49 CPU seconds with scouts for every part and 41 without. Its leads of `match` were 1.16 times its sketches' bytes, and its ranks 0.29 bytes a point.

## How it differs from the proof's design

The proofs of what was built are in `crates/search/src/light.rs` and `crates/rounds/src/exchange/matching.rs`.

- **Each patch has its own grid, and its own greatest error, its *blur*.** With one error for a region, a dense spot would either overflow or make the whole copy fine. The blur is part of the patch's frame, so the ordinary join allows for it, masks included, and no ball is widened by its caller.
- **The step is any number, and the grid passes through one of its own vectors.** A power of two could miss the wanted error by half, which is 3 bytes a point. And every vector fits.
- **The error follows how closely distances lie.** It is 0.2 of the mean by which a probe's neighbours are nearer than its last. In nine intrinsic dimensions that is 0.02 radii. A test holds leads under 50 a point, from 2 to 100 dimensions.
- **The owner checks each list at home.** Theorem 3 lists all within four errors of the k-th centre, so as to be right in the worst case. But rounding seldom moves a k-th distance by a whole step. So the scout names a *horizon* about one step beyond it,
  and lists all within two errors of that. The owner searches for any point whose k-th lies beyond its horizon, as 0.12% did on `encoder`. That gives 34 leads, where the design had counted 41.
- **The copy has the owner's positions.** So a scout of `match` is the same `Receiver` and the same collector as its owner, with another index.
- **One checksum covers the leads, their task, and the index, radii and rules behind them.** Ranks follow from those, so they are not in it.

## Packing positions

The first five are estimates of the entropy, in bits a position, from real leads.

| | Dense `search` | `encoder` `search` | Dense `match` | `encoder` `match` |
|---|---|---|---|---|
| Gaps, by length and low bits | 9.3 | 8.7 | 11.6 | 10.8 |
| With the last gap's length as a context | 9.1 | 8.6 | 11.3 | 10.5 |
| Ranks among the positions that occur | 8.6 | 8.1 | 10.6 | 9.9 |
| Copying from one earlier list | 8.3 | 7.8 | 9.8 | 9.6 |
| Copying from up to four | 8.2 | 7.7 | 9.5 | 9.5 |
| Built: gaps as wide numbers | 10.3 | 9.1 | | |
| Built: gaps with a Huffman code | 10.1 | 9.1 | 11.5 | 10.8 |
| **Built: Huffman, ranks and one earlier list** | **8.5** | **7.7** | **9.3** | **9.3** |

The estimates for `search` are from its first part alone, so compare them only with each other. The last row seems to add 0.01 to 0.03 to the sift's share. We took it, since the limit on bytes is the hard one.

## Where sifting spends its time

On the dense region, with plain Huffman gaps, and before the sketches were sized anew:

- **`search`, 2.4 µs a point:** the marked points 1.1, ranking the leads 1.0, decoding 0.24, writing 0.1. The marked points are 4% of the rows, and probably piles of near-duplicates, which a copy cannot tell apart.
- **`match`, 2.0 µs a sketch:** the marked sketches 0.64, the filter 0.61, decoding 0.30, writing 0.22, loading the radii 0.20. The last is a fixed 26 ms a task.

Two guesses gained nothing that could be measured, and were dropped: fetching the next sketch's candidates ahead, and cutting a pile by the known limit before sorting it.

## How it is tested

- `crates/search/tests/light.rs` moves each vector in line with a neighbour, gives the copy its true blur with no slack, and puts points on the very edges of balls. With 0.99 of the blur, both of its property tests fail.
- `tests/protocol/scouts.rs` in `kestrel-rounds` redoes every part from each kind of leads, with the sketches taken away, and compares the bytes. So do the tests of any rules and of every kernel. Damaged leads, and those of another part, index, radii or rules, fail their reader.
- With `KESTREL_SCOUTS=1`, 201 fuzzed jobs of 6.0M rows in all had scouts for every part, and no wrong row.

## What is left

None of these was built.

- **A scout could certify an overflow,** by counting matches with the blur against it. About half of the marks of `match` are for sketches that get no shortlist anyway.
- **Points with one centre could share one list of leads,** with no cap. The owner would then rank a pile without searching.
- **A redone `index`** took 5 to 7 s for 3.28M points here. The copy cannot be made until it ends. If the copy outlived its owner, scouts of `search` could start at once, and with the radii, rules and ranks, so could those of `match`.
- **A redone `sketch`** walks the plan again for every point. It needs only which points crossed which border, and whether with a radius. That is about as small as the ranks, so a spare copy of it would leave only the encoding.
- **Wide vectors.** A scout always searches the tree, where the owner may take the faster matrix product. That was not timed.
