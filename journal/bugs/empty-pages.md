# A sound Parquet file with empty pages was called damaged

**How it showed.** Long vectors that pyarrow wrote with small pages were refused with "a column ends early", or as having no dimensions. It depended on where a shard began.

**Cause.** Arrow may write a page without entries. The `parquet` crate's column reader takes one for the end of its chunk.

**Fix.** `LaterPages` leaves such pages out, also for the read of the first vector.

**Test.** `test_the_empty_pages_that_arrow_writes_between_long_vectors`.
