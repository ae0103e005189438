# A pandas index of ids was replaced by row numbers

**How it showed.** After `set_index("id")`, ids without a gap came back numbered from 0.

**Cause.** pandas keeps evenly spaced integers as a range, which Arrow holds in metadata and not as a column.

**Fix.** A frame's named range becomes a column. An Arrow table or a Parquet file that has its ids only in that form is refused, unless they equal its row numbers.

**Test.** `test_a_pandas_index_of_evenly_spaced_ids_is_not_renumbered`.

**Later.** So that this column would not count as a feature, any column with the range's name was left out. A real feature of that name, as after `set_index("x", drop=False)` or `rename_axis("x")`,
was then silently missing from every distance. The column that is made now carries a mark, and only that one is left out. See `test_a_feature_counts_though_the_frames_index_has_its_name`.
A list of masked rows also had its hidden values searched, and is now refused as a masked matrix is (`test_a_masked_value_is_refused_as_a_null_is`). That costs a look at each row of a list.
