# Cheaper passes around the two searches

**The problem.** On 400 machines the stages other than `search` and `match` took 23 µs of CPU a point, of 134. The closing ones were thought to be four times above their floors.

**The outcome.** `refine` takes about 0.4 of its time, `complete` 0.55, and `sketch` and `route` 0.85 to 0.9. `measure` and `answer` gained a few percent, which is within the noise.
`finish`, `index` and the scores are as they were. Weighted by the full load's stages, we *estimate* 2 µs of the 23. **None of it has been timed on a cluster.**

## Method

Every file of a job was recorded. Single tasks were then replayed on one thread with AVX2, from memory, and their outputs compared with the record.
The machine was a crowded EPYC (Zen 4) with no counters of cycles, where one binary's CPU time varied by a third. So two binaries ran at once on one core.

- *Dense* is 4M neighbouring points of `ledger` at the density of 1.2 billion, in 16 regions of 4 parts. It sends 2 sketches a point, and its later passes have about three quarters of the full load's bytes a point.
  Its regions are a twelfth of the full load's, so it understates cache misses. All the tuning was done on it.
- `ledger` is 1.5M points in 8 regions of 16 parts.
- *Wide* is 600K heavy-tailed points of 40 dimensions, with repeats and uneven clusters, in 8 regions without parts.

Milliseconds of one task, before → after, in three runs:

| | Dense | `ledger` | Wide |
|---|---|---|---|
| `sketch` | 731, 693, 692 → 655, 652, 606 | 385, 370, 398 → 317, 324, 368 | 60, 54, 58 → 60, 53, 58 |
| `refine` | 118, 98, 126 → 45, 31, 44 | 41, 39, 29 → 15, 15, 16 | 1, 1, 2 → 2, 1, 1 |
| `measure` | 307, 324, 240 → 313, 306, 246 | 250, 235, 241 → 225, 221, 225 | 50, 53, 42 → 42, 53, 40 |
| `shrink` | 223, 207, 199 → 153, 169, 127 | 104, 113, 83 → 99, 98, 112 | 11, 12, 10 → 11, 11, 9 |
| `complete` | 159, 160, 156 → 87, 88, 83 | 42, 40, 38 → 23, 22, 29 | 3, 3, 3 → 2, 2, 2 |
| `answer` | 223, 302, 253 → 269, 252, 236 | 225, 177, 238 → 203, 200, 184 | 34, 32, 32 → 29, 31, 28 |
| `merge` | 140, 124, 130 → 111, 121, 110 | 47, 41, 44 → 54, 44, 53 | 6, 6, 6 → 6, 11, 5 |

Every message between regions and every result kept its bytes. Three files of a region's own state changed: `refined` and `shrunk` grew by 3% and 2%, and `completed` shrank by 8%, which is more in bytes.

## Each change

There were three builds, each timed once or twice against the one before on three dense tasks. Where changes share a build and a stage, their parts are shares of a profile.

| Build | Change | Gain |
|---|---|---|
| 1 | A sender keeps the errors that `refine` told. `shrink` and `complete` each fetched and rounded every vector again for them. | 13% of `shrink`, and about 18% of `complete` |
| 1 | `refine` and `complete` fetch vectors eight rows ahead, and `refine` visits each once. | About half of `refine`, and 20% of `complete` |
| 1 | `route` fetches ahead too, and looks for far points without a chain of maxima. | 11 to 13% of `route` |
| 1 | Refinements move eight fields in a step, and details two. Stored sketches are copied whole, not serialised by the byte. | 2 to 4% of `measure` together; nothing measurable in `answer` |
| 2 | The adaptive code's tables are vectorised. Alone, writing a number went from 20 ns to 9, and reading one from 25 to 15. | `complete` 13%, `shrink` 9%, `merge` 8%, `measure` 5%, `answer` 3%, `sketch` 1% |
| 3 | A tree's keys stay in vector registers; the encoder fetches a tile ahead; the covariance has four sums at a time with AVX2; errors are computed in a loop of their own; cells replace their values in place. | 11% of `sketch` together. The first two are about 4% and 2%. The loop of errors shows no gain in a profile. |
| 3 | A block's extent is vectorised, with the same covariance. | 6% of `route` |
| 3 | A receiver's least values lie in pages, not in an allocation for each point, and shortlists load in one copy. | 5% of `measure`, 2% of `answer` |

Most of the gains in the codes were loops that looked vectorised and were not. Only the annotated assembly showed it.

## Floors

These are estimates from counts, not measurements. They are for the full load: 4.5 sketches a point, 1.1 refined, and about 12 candidates and 2 answers.
A fetched cache line is taken to cost 4 ns when many overlap, an adaptive symbol 8 ns, and a byte of state 0.3 ns to write or read.

| µs a point | At the full load | Floor | What makes the floor |
|---|---|---|---|
| `sketch` | 4.8 | 1.7 | Scoring 400 pivots, 0.3; for each sketch, 0.3 to round, span and code it |
| `measure` | 3.6 | 0.5 | Four lines and a distance for each candidate; 240 bytes of state |
| `answer` | 2.1 | 0.5 | Five lines and a distance for each candidate; 10 symbols |
| `finish` | 2.0 | 0.5 | 390 bytes; the digest and zstd |
| `shrink` | 1.2 | 0.2 | Grouping 8 bounds, and a selection; 180 bytes |
| `merge` | 0.7 | 0.2 | Five symbols; 200 bytes |
| `refine`, `complete` | 0.7, 0.6 | 0.1 each | Two lines and 24 fields for each sketch |

So most stages are still several times above them. What is left is spread thinly: no line of `measure`, `answer` or `finish` has over 6% of its stage.

## What failed

- **Looking up the adaptive table's goals, with the update still inlined.** The compiler then made all of it scalar, and nothing was gained. It vectorises only in a function of its own.
- **Finding a symbol by a mask of comparisons, or by their count.** Both compiled badly, and reading took 16 to 19 ns. The sum of the differences' signs compiles well.
- **Hiding the live lanes from the optimiser,** which gives the entropy code's first lane scalar instructions. `sketch`, `route` and `index` moved by under 1%.
- **Comparing an anchor's ids five at a time, fetched ahead.** That walk is a tenth of `finish`, and `finish` did not change.

## Not done

- **`Points::copies` reads the next vector** of each forward candidate, which is 5% of `measure` and 3% of `answer`. The index has a bit for each later copy, which would do.
- **`measure` takes 1.7 times as long as `answer` at the full load, and about as long here.** We *guess* that sketches with too many candidates are the cause. They are searched for again, a few in each wave,
  and each of those joins begins with a pass over all the region's radii. Such searches are about 8% of `measure` here.
- **The full load read each index nearly three times** (297 bytes a point, of 104 written). We did not find out why.
- **One function of the search crate is 41% of `index`,** and much of it is scalar.
