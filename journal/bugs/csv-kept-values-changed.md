# Kept values of a CSV were rounded or merged

**Found by.** An independent check of inputs; the codes were a lead.

**How it showed.** 987654321098765.11 lost a digit, 1.1 and 1.10 became one code, and a kept feature came back as its float32. Files or days
whose values looked like another type were refused.

**Cause.** A pattern chose each file's type, and nothing compared the values. The copy had one column for both roles.

**Fix.** One type serves all files. It is float64 only if each value comes back, and different cells stay different. A kept feature has a
second column in the copy. A column that the dataset holds as text stays text.

An independent check of the readers found that this stopped a feed with both 12.5 and 12.50, though its dataset held the column as numbers.
Only a type of text had been passed on. Where the dataset has numbers, spellings may now differ, and a float may have needless digits.

**Test.** `test_a_kept_column_has_one_exact_type_in_all_csv_files` in `tests/local/test_misread_input.py`, and
`test_a_kept_feature_of_a_csv_is_not_rounded` beside it; `tests/cluster/storage/test_feed_types.py`.

**Cost.** Without such a dataset, 12.5 beside 12.50 is kept as text, as are floats that were printed by `%.18e`. A dataset whose first CSV made a column numbers
still refuses a later one that needs text, and takes 1.10 on a later day for 1.1.
