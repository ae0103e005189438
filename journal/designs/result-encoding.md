# How a result row is stored

**The problem.** At k = 20 a result row is 248 plain bytes, against 104 for its point, and a cluster fsyncs it
twice. For 50M points that is 25 GB, the largest I/O of the job. The search costs about 3 µs a point, so a
writer that takes 1 µs is a quarter of the job. The file must stay ordinary Parquet.

**What was measured.** One region of `cards` at 4M (1,018,358 rows in the order of a plain k-d tree, ids that look
random), written to memory by one thread, best of five, on a shared Xeon. The comparison is
`crates/tables/examples/result_encoding.rs` at b87a180. Our times include the row digest; the library's do not.

| Writer | Bytes a row | µs a row |
|---|---|---|
| `parquet` crate, plain | 256.0 | 0.25 |
| plain, Snappy | 167.4 | 0.53 |
| plain, zstd 1 | 134.2 | 0.89 |
| dictionary and byte-stream split | 149.0 | 0.49 |
| the same, Snappy | 124.1 | 0.52 |
| the same, zstd 1 | 118.1 | 0.63 |
| our pages, in that last format | 118.1 | 0.33 |
| **ours, with a branch-free dictionary and eight indices packed at once** | **118.1** | **0.28** |

Of the 118 bytes, 8 are the id, about 49 the neighbours and 61 the distances.

**The choice.** The format is the library's best, but we lay out the pages. The search already knows each
neighbour as a position in its region, so the dictionary is a table lookup and not a hash, and the levels of
lists of one length are a repeating pattern that need not be encoded value by value. The library still writes
page headers and the footer.

**Tried, and left out.**

| Change | Bytes | µs |
|---|---|---|
| none (groups of 32k rows, pages of 32k entries) | 118.1 | 0.33 |
| groups of 16k, 64k, 128k rows | 119.7, 118.7, 119.6 | 0.32, 0.34, 0.36 |
| pages of 8k, 128k entries | 117.0, 118.5 | 0.37, 0.31 |
| 16-bit indices, so that zstd's byte code can see their high halves | 117.6 | 0.34 |
| the same, with a new code every 16 KiB, every 4 KiB | 115.7, 114.2 | 0.34, 0.40 |
| a new code every 4 KiB of the distances' third byte | 118.1 | 0.36 |
| zstd's hash table at 2^6 or 2^14 entries | 118.1 | 0.33 |

The best of these saves 3% of the bytes for 20% more time, and only while a dictionary fits 16 bits.

**Wrong guesses.**

- We expected larger groups to be smaller, as each neighbour is stored once for each group. The dictionary does
  shrink (1.86 entries a row at 16k rows, 1.33 at 128k), but all twenty indices widen by a bit at each doubling.
- We expected laying out the pages ourselves to save bytes. It saved only time.
- We expected zstd over plain pages to find little in 8-byte random ids. It gets within 14% of the dictionary,
  at three times our cost.

**What is left.** The low two bytes of each distance are noise (40 bytes a row), and so are the ids (8 for the
row, about 13 in the dictionary). Storing no distances would halve the file, but the contract has them.
