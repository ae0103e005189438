# Damaged Parquet pages were read on Ray, in tables and for keys

**How it showed.** A flipped bit in a page with a checksum became a vector or a card's key. A page with a damaged header shortened a shard.

**Cause.** These reads go through PyArrow, which checks only when asked, and passes over a page of a type that it does not expect.

**Fix.** `ParquetRows` asks for the check, and counts the rows of each group that it reads to the end.

**Test.** `test_page_checksums_are_checked_by_every_reader`, `test_a_page_that_the_library_passes_over_is_not_overlooked`.
