# An index, a radius, small calls and ordinary input

Times are single runs on four shared cores of a Xeon at 2.8 GHz.

## `kestrel.Index`

**The file holds the points, and not their arrangement.** Storing the skeleton would make the layout a stored format, to save little: a million points of 3 dimensions are built in 0.07 s and loaded in 0.10.
The checksum is compared before Arrow parses anything. For cosine the unit vectors are stored, and are not divided again, which could change their last bits.

**`within` uses the range join.** A search for the nearest with a growing k would have needed no new code, but its shortlists cost the square of k.
Each join may hold a fixed number of matches. A query that overflows is searched again among fewer others. Wide vectors first try a search for the nearest, since only that has the product of bytes.
A count for at most 256 rows estimates the pairs. It can miss a dense knot, so the search also stops when its room is used.

| Uniform in 3 dimensions, k = 15 | 1,000 points | 1M points |
|---|---|---|
| Build; save; load | 1.2; 1.8; 1.5 ms | 0.07; 0.05; 0.10 s |
| `search` of as many queries; with `lof` | 3.1; 5.5 ms | 1.8; 2.8 s |
| `within`, 14 to 17 pairs a point | 2.3 ms | 1.05 s |
| SciPy's `query_ball_point` | 2.1 ms | 4.8 s |
| Refusing 279 billion pairs | | 2.3 s |
| `knn --radius`, 109M pairs | | 12 s |
| `knn` of a CSV file; of the array | | 1.9; 0.38 s |
| `fit_transform`, before; after | | 3.0; 0.38 s |

`within` at a cosine distance of 0.1 took 2.6 s for 100k sentences of 384 dimensions.
The command peaked at 532 MiB under a limit of 512, so its pieces were then made a third smaller. That was not measured again.

`fit_transform` had searched its own points as foreign queries. Those still cost five times as much as an index's own at 3 dimensions, probably because they start with no reach.

## Verifying a radius

Such a result has no digest, and a sample alone would seldom see one lost pair. But within one set every pair is listed from both ends, at the same distance.
So `verify` adds a salted hash for one end and subtracts it for the other, which covers every row without a join. A pair that both ends lost, or one of a query, is found only by the sample.
On three busy cores it took 1.1 s for 1,000 points, 16 s and 755 MiB for 1M × 3 with 15M pairs, and 2.7 s for 20k × 384.

## Small calls

For 1,000 points of 384 dimensions, planning took 43 of 60 ms. A call from Python without scores now skips the plan if its points are few or wide, and fit.
It reads queries in batches, where the job had held 12 times a matrix of bytes. For 1,000 scattered queries, 63% of the time went to shortlisting points before there was any reach, so each now takes a first limit from a nearby leaf.

| | Before, ms | After | The peer | Ratio | Aim |
|---|---|---|---|---|---|
| 1,000 × 384 | 46 | 10.5 | 3.4 | 0.33 | 1 |
| 1,000 × 3 | 9.5 | 3.7 | 0.70 | 0.19 | 0.5 |
| 1,000 queries on 1M × 3 | 12.4 | 4.0 | 1.7 | 0.42 | 1 |

All three aims are missed, and no floor prevents them. Building the first index takes 4 ms on one thread, for a tree that the product then ignores.
Every `knn` started its threads anew, and spent 0.75 ms on a temporary folder, [until those were cut](small-calls.md). Scores still take four times the search at 3 dimensions (1.6 s against 0.38), as they are computed from stored rows.

## Ordinary input

CSV and Arrow files become temporary Parquet, so `knn`, `ingest` and `verify` read them with the code that they have.
Arrow reads every cell as text. Its own guesses would round a feature twice, by way of float64, and turn the key `007` into 7.

Of 48 forms in which a spreadsheet or a person might save one sample, one was misread in silence: a last row called Total became a point. It is now refused, if the first column says so.
A line of spaces was refused, and is now skipped. Units, separators of thousands and titles are refused with their line.

Whole decimals are keys, like strings, since 38 digits do not fit an id. Negative ids have [their own entry](negative-ids.md).

## The lakes

`deltalake` 1.7 opens tables with shredded variants or the preview of type widening, but refuses to give their deletion vectors. Such a table is read if no file has one, and is otherwise refused with the remedy.
The cache of Iceberg's delete files now has no bound: 66 files for three data files were read 198 times, and now 66.

## macOS

Every crate compiles for `aarch64-apple-darwin`, with Zig as the C compiler. Linking needs Apple's SDK, so no wheel has been linked and nothing has been run. The release workflow does both before it publishes.
