# `verify` and `score` refused a right result for its kept columns

**Found by.** Independent checks of inputs and of clients.

**How it showed.** Both took a CSV's kept column for a feature. `verify` called each card wrong if the dataset had widened its type.

**Cause.** They chose the roles and types again, without the report.

**Fix.** They leave out the columns that the report keeps. `verify` casts a feed's values to the report's types, where that is exact.

**Test.** `test_verify_leaves_out_of_the_points_what_the_queries_keep` in `tests/local/test_misread_input.py`, and
`test_what_a_result_keeps_is_no_feature_when_new_points_are_scored` there; `tests/cluster/storage/test_feed_types.py`.

**Cost.** None.
