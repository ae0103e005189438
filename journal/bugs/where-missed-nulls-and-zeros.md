# `--where` missed nulls, negative zeros and some NaNs

**How it showed.** With exit 0, `--where country=` left out the rows that are listed with an empty `country` because it is null. `--where amount=0` left out -0.0,
`--where rate=nan` the NaN that x86 makes of 0/0, and `--by` split each of those into two groups.

**Cause.** The command had no way to say null, and Arrow's sets and dictionaries compare floats by their bits.

**Fix.** An empty value on the command line finds nulls too, in a column of any type. In Python, `""` and `None` stay apart in a column of text or bytes.
Floats are compared with one zero and one NaN. Text with [a stray byte](one-value-stopped-the-list.md) is found as it is listed.

**Test.** `test_where_finds_all_the_rows_that_are_listed_with_its_value`.

**Cost.** Two more passes over a column of floats that is filtered or grouped.
