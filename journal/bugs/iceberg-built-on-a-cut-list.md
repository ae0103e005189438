# An Iceberg list that was built on a cut one lost rows

**Found by** testers of ba6d3ef2.

**How it showed.** After one more append, a table with a cut list was read without the lost manifest. A sound table whose last total was too high was refused.

**Cause.** A shortfall against the total was judged only by whether the parent had it too. That is true of an old cut, and false of a new mistake.

**Fix.** A list with a shortfall is whole only if it has as many files as an earlier list and the changes since then give. The parent and the oldest ancestor are both tried. Once the cut snapshot's parent has expired, no sign is left but the total, and the table is read.

**Test.** `test_a_list_that_was_built_on_a_cut_one_is_refused` and `test_a_table_is_read_though_its_last_append_wrote_too_high_a_total` in `tests/lake/test_cut_logs.py`.

**Cost.** At most one more list is read, and only for a table with a shortfall.
