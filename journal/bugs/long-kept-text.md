# Long kept text overran `--memory`, and beyond 2 GiB failed the job

**How it showed.** A million rows of 500 bytes took 1,774 MiB of 256. With longer text, the join overflowed Arrow's offsets after the whole search.

**Cause.** Columns were read and joined in pieces of a fixed number of rows.

**Fix.** Pieces end at a number of bytes too, which follows from the job's memory. A bucket or window of the join that turns out too large is dealt again, so neither a dictionary nor skew can hide its size. The engine first hands back the memory that it has freed, which Arrow's allocator could not use.

**Test.** `test_long_kept_text_stays_within_memory_even_beyond_what_one_array_holds`, `test_rows_of_very_different_lengths_are_joined_in_small_pieces`.

**Cost.** Wide columns, and results of over 270 million rows, take another pass through the temporary folder.
