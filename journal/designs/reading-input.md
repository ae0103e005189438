# Reading points

**The problem.** A job reads its input two or three times (to sample, to probe, to route), and a shard may be
any slice of a row group, since one file may be a single group of fifty million rows. A general Parquet reader
decodes two levels for every float, and without a page index it skips rows by decompressing every page on the way.

*Since [deletions](deletions.md), only the first two points of the design stand: the library decodes every page that a slice needs.*

**The design.** Valid input has no nulls and one dimension, so row `r` starts at entry `r × dim`.

- The footer's count of entries shows nearly every ragged file before a page is read.
- Page headers alone say which pages a slice needs, so a slice of a huge group costs only its own pages.
- Levels are checked a run at a time, which is about two runs a row, and never expanded.
- Plain values are copied once. Any other encoding goes to the library, presented as a column without levels.

So there is one path for all writers and codecs, and not a fast one beside a rarely tested slow one. The price
is that an odd row in a skipped page would shift the blame to a later row. On any such error the column is
walked again from its start, and the message names the first.

**Measured.** In a profile of `kestrel knn` on `cards` at 4M, the kernel's copy is 0.5% of the command, the
check for finite values 0.2%, and the levels 0.2%. We did not time the library's Arrow reader against it.

**Shards** are stored plain and uncompressed. Every job reads them, and the low bytes of an embedding are noise.

**Damage.** `crates/tables/tests/damage.rs` overwrites and cuts out bytes of 20 kinds of file, 20,000 times in
each run. Parsing runs under `catch_unwind`, as the library's decoders index with what they read. A flipped bit
in a float cannot be seen unless the file has page checksums; where it has, they are checked.
