# A pandas index of ids was replaced by row numbers

**How it showed.** After `set_index("id")`, ids without a gap came back numbered from 0.

**Cause.** pandas keeps evenly spaced integers as a range, which Arrow holds in metadata and not as a column.

**Fix.** A frame's named range becomes a column. An Arrow table or a Parquet file that has its ids only in that form is refused, unless they equal its row numbers.

**Test.** `test_a_pandas_index_of_evenly_spaced_ids_is_not_renumbered`.
