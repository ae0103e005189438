# What the search, the codecs and the Parquet code could do without

**The problem.** These crates hold hand-written code that a library could replace, and special paths that were each added for one kind of data.
Some had never been timed against their absence. We wanted to remove whatever costs under about 5% of a job on `cards` and 1% on `ledger`, with files no larger.

**How it was measured.** One build of `6c72e6c` held every variant, each behind an environment variable. The variants of a comparison ran `kestrel knn --threads 4` at once,
pinned to the same five CPUs of a shared Xeon without hardware counters. Times are user CPU seconds. The unchanged code ran twice, to show the noise: **it is about 2%,** so
a difference of 1% on `ledger` cannot be seen. Every dataset had seed 1, and gave one digest in all variants.

## Parquet

| | `cards` 4M, three runs | Ratio | Peak MiB | Files, MB | `ledger` 4M, one run | Ratio | Peak MiB | Files, MB |
|---|---|---|---|---|---|---|---|---|
| Our reader and writer | 12.24, 12.63, 10.84 | | 1,368 to 1,446 | 449.6 | 69.9 | | 1,932 | 552.9 |
| The same again | 12.62, 11.84, 11.05 | 0.99 | 1,416 to 1,551 | 449.6 | 71.5 | 1.02 | 1,929 | 552.9 |
| **The library's reader** | 11.98, 12.67, 11.12 | 1.00 | 1,331 to 1,448 | 449.6 | 71.7 | 1.03 | 1,924 | 552.9 |
| The library's writer | 13.92, 13.79, 12.51 | 1.13 | 1,365 to 1,476 | 453.2 | 74.8 | 1.07 | 1,900 | 555.8 |

**The reader's decoding went.** `d7e9ef0` is the last commit with `read/levels.rs`, and with a `read/column.rs` that took pages apart. The library's column reader now decodes levels and values,
and we compare the levels with what full rows would have. Timed alone, by `Input.validate` on one thread, the library is slower: 152 ns a row against 96 on `cards`,
and 2.2 µs against 1.6 at 784 dimensions. So each reading of the input adds about 2% to a job on `cards` and 0.3% on `ledger` (estimates, from those times).

We still find a slice's first page by page headers alone. The library can skip rows, but in a list column without a page index it decompresses every page on the way,
so the slices of one huge row group would cost the square of their number. A row that is too long is now reported with its length.

**The page writer stays.** The library's column writer was given the same encodings, page size and zstd level, and no statistics. It hashes every neighbour to build a dictionary, and encodes two levels
for every value. It adds an eighth to `cards`, and its files are 0.5 to 0.8% larger. Scoring also relies on our pages: it reads dictionary indices without expanding them, and fills columns of a fixed size in place.

## Special paths

| Path | Lines | Without it | Verdict |
|---|---|---|---|
| Each pair both ways (`query/both_ways.rs`, `partners.rs`) | 290 | `noise` 300,000 takes 10.7 s, not 8.6. `ledger` 4M does not change. | Stays: noise is where Kestrel is nearest to its peers. |
| Near duplicates in packed vectors (`codec/twins.rs`) | 150 | Replication at 2M points and 32 regions: `ledger` 1.936, not 1.911; `cards` 0.792, not 0.784; `botnoise` 0.822, not 0.818; `encoder` the same. Up to 4% less time, in single runs. | Stays: the full load of `ledger` has little room under 2. |
| Queries that another index has ordered (`neighbours_of_arranged`) | 40 | One region in 8 segments takes 1.42 times as long on `cards` 4M, and 1.36 on `ledger` 2M. | Stays. |
| The screen before the sieve | | Not measured again: about a tenth of the search on AVX2 ([screen](screen.md)). | Stays. |
| Queries too far for a frame (`query/far.rs`) | 140 | Not measured again: an outlier would measure whole patches in f64 ([full-load-plan](../measurements/full-load-plan.md)). | Stays. |

Every codec is used by some message. `Index::into_points` and `decode_shard`, which only tests called, went, and so did the bindings' nine functions that registered names, which PyO3 can declare.

**Wrong guesses.** From the writer's [first measurements](result-encoding.md) we expected the library to add 5% to `cards`; it adds 13%. And we had assumed that expanding the input's levels would cost a tenth of a job.

**Not tried.** The store looks up one id (`FindRow`) and many (`FindIds`) by two commands, which could be one. The NEON kernel has never been timed against the portable one.
