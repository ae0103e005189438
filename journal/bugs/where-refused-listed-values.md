# `--where` refused some values as `outliers` lists them

**How it showed.** It exited with 3 for any `float16` or `bool8`, for a year before 0 or after 9999, and for a fraction of a second in a column of milliseconds.
So it did for a time whose offset has seconds, such as `+09:18:59` in Tokyo before 1888. `--by` split the zeros of `float16`, and the truths of `bool8`.

**Cause.** The text was left to Arrow, which cannot parse or compare those.

**Fix.** `float16` is compared as `float32`, and `bool8` as a boolean. NumPy parses the far years, and the three zeros after the milliseconds are dropped. An offset's seconds are subtracted after Arrow has parsed the rest.

**Test.** `test_where_finds_listed_values_that_arrow_cannot_parse`, `test_where_finds_a_time_whose_offset_has_seconds`.

**Cost.** None.
