# A few queries beside a bot took time with its square

**Who found it.** An independent check of the search.

**How it showed.** One point in twelve repeated one vector. Among ten million points, 128 queries beside it took 96 s, and 200 took 2 s.

**Cause.** Few queries are searched without an index, a span of 2,048 points at a time. That search gave way to the index only if one span left
too many candidates. A bot that is spread over the rows stayed under the limit in every span. Its copies tie, so none was ever ruled out,
and each further span tested them all again.

**Fix.** The candidates of all spans together have a limit too, of 32,768 for each group of 64 queries. Beyond it the index takes over, and that
holds a repeated vector once. Among five million points, 128 queries now take 1.1 s of CPU, and 2,000 take 1.5 s.

Testing the candidates only when they have doubled would also have been linear. It was not built, since it would hold 640 MB for each group in the case above.

**Test.** `a_bot_that_is_spread_over_the_rows_is_soon_left_to_an_index` in `crates/search/tests/work.rs`.

**Cost.** A full group with over 512 ties for each query now pays for an index.
