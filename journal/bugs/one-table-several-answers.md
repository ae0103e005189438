# One table gave different answers, depending on how it came

Each of these exited with 0. Each was found by sending the same values another way, where they were refused or gave other lists.

| Input | What happened | Now |
|---|---|---|
| A matrix of xarray | Its Arrow stream has a row for each cell: 1,600 lists for 200 points. | What has axes and no columns is an array, whatever else it offers. A table with no stream is refused, since NumPy would take its ids for a feature. |
| Durations in seconds and in milliseconds | Parquet holds both as bare integers: 191 of 200 lists were wrong. | A column whose Arrow type has a unit, or is another library's number, is refused as ids and as vectors. That replaces the rule for pandas' periods. The transformer refuses times too. |
| Feather with ids 1000 to 1099 as its index | The rows were numbered from 0. | The copy keeps pandas' metadata. One function judges it for memory, Parquet and Feather. |
| Unix seconds in a CSV | Rounded to multiples of 128: 197 of 200 lists were wrong. | Refused with the line, unless rounding is allowed. |
| A CSV without names that begins `?,1.5,2` | The first row became the names. | Refused if half of the names are values, unless they are consecutive, or a column was recognised by its name. |
| A column `n` of 0, 1, 2, ... | It became a feature. | Refused unless it is named. |

## Which numbers a CSV may round

| Rule | Outcome |
|---|---|
| None | `0.1` is no float32, so nearly every CSV would be refused. |
| All but columns of plain integers | Misses `1767225601.0`, which pandas writes once a column has had a gap, Spark's `1.767225601E9`, and vectors. |
| All below 2^24 | Refuses a feed on the night that one amount is 25000000.37. |
| **All but whole numbers, however they are spelt, and columns that lie wholly above 2^24** | Chosen. The second part catches times with fractions. |

A decimal passes if it is how its float32 prints, as `123456790.0` is. A plain integer never does: every time that is a multiple of 1,000 would pass.
A column is judged in blocks of about 2 MiB, so a file of one row is judged by that row.

## Counters

[The design of names](../designs/columns-by-name.md) had turned this down, since a day's number counts too, and a feed would be refused on some nights only.
So only the first sight of a feature is judged: queries, new points and later batches may count if the other side has a feature of that name.

A counter has every whole number of some range once, in any order, so that a shuffled frame is caught. It needs 16 rows: values that are drawn from a range of 8 form one 0.24% of the time, and of 16, once in a million.
If no other column varies, the counter is the data, and stays. A counter with gaps cannot be told from a time, and stays too. To leave a counter out in silence would be wrong for a rank.
One of the project's own tests had such a feature, `x`, beside equal ids.

## Refused, though sound

Ray Data's tensors, run-end encoding and an `.fbin` with 64-bit counts are now read. A Lance dataset, Polars' `Int128`, a matrix called `.bin` and a vector printed with `...` are refused with their causes. NumPy 2.0.0, whose `isin` overflows, is ruled out.

**Checked.** Some 70 containers of xarray, Dask, Awkward, nanoarrow, DuckDB, Narwhals, Polars and Ray gave the matrix's lists or an error, from `knn` and from the transformer. Ninety respellings of two CSV files changed no answer.
They showed that the first search for counters crashed on a file without rows.

**Tests.** `tests/local/test_every_way_in.py`. A test that ids may be durations in Parquet is gone: memory and Ray had always refused them.
