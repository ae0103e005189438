# A write through a memory map changed the input unseen

**How it showed.** `ingest` stored other points than it had hashed, and later said that it had the first ones. On tmpfs, `knn` gave an outlier another card's key.

**Cause.** A change was known by a file's times, and a write to a mapped page that is already dirty changes none. A flush makes a disk set them again, but tmpfs, ramfs and
an overlay on either never do, and on NFS the writer may be another machine. Hashing the file at the start and at the end still missed a write that was undone in between.

**Fix.** When an input is opened, each file is flushed and hashed, whole and in blocks of 64 KiB. Every later read is widened to whole blocks and checked against those hashes:
the engine's (`crates/tables/src/read/blocks.rs`), those of keys and kept columns, the copy of a table, and a worker's on Ray. So all that is decoded is the bytes of one version,
whatever the file system. The whole is hashed again before anything is committed. `ingest` also decodes the shards that it sends, and requires the digest that it will record, which covers an array in memory.

A private copy would have needed room for the whole input, often on the same tmpfs. Looking for open writers cannot see another user's or another machine's, and would refuse idle ones.

**Test.** In `tests/local/test_changing_input.py`, all that take `anywhere`; `test_points_that_are_other_only_while_they_are_stored_add_nothing` and `test_keys_that_are_other_only_while_they_are_read_add_nothing`.

**Cost.** `knn` reads its files two more times, and `ingest` three; a table on a disk is read once more before it is copied. Each read is hashed, which adds 3% to the CPU time of reading Parquet, 20% for `.npy`, and 200% for a column-major one of 768 dimensions. The hashes take 128 KiB for each GiB of input,
in the driver and in every worker. Input that was just written is flushed to its disk.
