# The stages that only an owner can run

**The problem.** [Scouts](scouts.md) share `search` and `match`. Every other stage runs on a region's owner, and all wait for the slowest.
At the full load on 400 one-core machines, the stages after `match` took 216 s for 43 s of mean CPU time. `finish` alone took 58 s, and 16 at the median.
**Nothing below has been timed on separate machines.**

## Where the time went

The same few machines end nearly every stage. They are slow, or have many points, and take two to three and a half times the median.

| Seconds, at the full load | CPU, mean | Wall, median | Wall, longest | Floor, estimated | The floor is |
|---|---|---|---|---|---|
| `index` | 7.6 | 19 | 49 | not worked out | |
| `sketch` | 13 | 16 | 42 | 5 | Scoring 400 pivots for each point, and coding each sketch |
| `measure` | 12 | 16 | 40 | 2 | 20 ns for each candidate, and reading them |
| `shrink`; `merge` | 3.9; 2.8 | 5.8; 5.3 | 20; 12 | 0.5 each | Reading the lists and the pairs once |
| `answer` | 6.8 | 11 | 31 | 1.5 | As `measure` |
| `finish` | 7.4 | 16 | 58 | 1.5, and 6 of network | Compressing and writing 450 MB; sending and receiving as much |
| `score-ask`; `score-measure` | 3.7; 3.5 | 5.3; 4.9 | 17; 11 | 0.5 each | Reading the result |

`finish` waits for no disk and no `fsync`. The rest of its wall time is its core moving the second copies, at about 13 CPU seconds a GB for both ends.
Over the loopback the store's `throughput` example takes 2.3, of which the cipher is about a tenth and checksums a twentieth. So we infer that four fifths is those machines' network, and left the transport alone.

## What changed

One task was run again and again from stored files, on one thread with AVX2. Its region had 2.0M points of `ledger` at the full load's density, but a fifth as many sketches for each point.
**The machine was shared, and one binary's times differed by up to half.** So the first table has shares of a profile, and the second the least and the mean of four runs side by side.

| Change | Its gain by itself |
|---|---|
| **Home lists keep their float32 distances.** `finish` measures a list again only if a newcomer rounds to one of them. | Measuring was 22% of `finish`, 19% of `shrink` and 14% of `merge`. Reading the distances costs `finish` about a third of that back. |
| A row group's dictionary is a bitmap with ranks. | From 11% of `finish` to about 5%. The file is 1.9% larger, as early pages lose their narrow indices. |
| The digest reads that dictionary, not the region's ids. | From 6% of `finish` to 3%. |
| A part finds its pairs by a byte for each. | From 12% of `shrink` and of `merge` to 5%. |
| `score-ask` prefetches from a table of its own. | Building it and looking up took 0.46 s, not 0.93. |
| `score-measure` sums a list twice only if it holds a near-duplicate. | About 0.1 s of 1.4. |
| `measure` and `answer` prefetch a later point's candidates. | Testing them fell from 21% of `measure` to 15%. |
| A region keeps sketches between its own tasks as packed differences. | Coding was 12% of `measure` and 6% of `answer`. Decoding takes a quarter to a third as long, and the files were as large to the MB (a region of 170,000 points). |
| A walk tightens its bounds only against pivots within 0.7 of the point's radius. | With 400 pivots, under half as many blocks. The walk took about 0.7 of the time, within much noise, and sent at most 0.02% more. |
| A depth is computed with wide instructions. | From 6% of `sketch` to 4%. |

| CPU seconds: least, mean | `measure` | `shrink` | `answer` | `merge` | `finish` | `score-ask` | `score-measure` |
|---|---|---|---|---|---|---|---|
| Before | 3.8, 4.3 | 1.27, 1.55 | 2.9, 3.3 | 0.70, 0.82 | 3.0, 3.4 | 1.7, 2.0 | 1.4, 1.8 |
| After, but for the packed differences | 3.7, 4.0 | 0.79, 1.18 | 3.0, 3.1 | 0.52, 0.58 | 2.4, 2.5 | 1.2, 1.4 | 1.3, 1.5 |

The stored distances cost 4 bytes of scratch for each neighbour, which the plan counts. A region that moves whole carries them too. Jobs whose helpers hand lists back store none.

## The schedule

- **A lost region's `refine` goes before its sifting.** It needs no `match`, and every other region's `measure` waits for it. In one replay of the full load, with a loss at `refine`, the job took 971 s, not 1,002.
- **A redone `sketch` has two halves.** The first walks the plan, and writes the radii and ranks that scouts need. The second walks again and codes the sketches, to learn their order, while the scouts search.
  We estimate that scouts start 15 s sooner, for 8 s more of the owner's core. It was not timed by itself.
- **The busiest nodes take no second copy of a result.** A node's time in `index`, `shrink` and `merge` tells how long its `finish` will take. `index` alone told too little at the full load.
  On paper, with recorded times in random copysets of four and a copy at 0.28 of `finish`, the stage's end moves as below.

| Job | As run | Spared from 1.2 times the least busy | **1.4** | 1.9 |
|---|---|---|---|---|
| The full load, four lost | 58 | 43 | 43 | 46 |
| 100 machines: `node-lost`; `cascade`; `skewed` | 39; 30; 30 | 28; 24; 24 | 28; 24; 26 | 29; 28; 29 |

## Wrong guesses

- **That prefetching the next list would hide `finish`'s misses.** The stalls only moved to the prefetches.
- **That ordering the pivots by how often a region's balls near them would shorten the walk** ([patch](owner-stages-pivots.patch)). The longest support radius reaches 70 to 120 of 400, and it gained 7%.
- **That `measure` loses its time to mispredicted filters.** Masks in their place gained nothing.
- **That larger row groups would shrink a dense result.** Four times the rows take the dictionary from 4.8 entries a row to 3.5, which is about 4% of the file.

## What is left

The aim was 70 s for these stages. We estimate about 160, since they are still set by the slowest machine.

- Give slow machines the lightest regions. On 100 machines their CPU time in `scan` correlated 0.6 with their `finish`, but on 400 only 0.2.
- `measure` and `answer` have flat profiles. A fifth of `measure` searches again for sketches that had too many candidates.
- `index` waits 11 s for its points on 400 machines, and 5 on 100. New connections are the likely cause.
- `plan`, `route` and `index` were not changed.
- A worker over half of its memory returns freed pages at once, which cost these stages about a quarter more CPU time in one trial.
