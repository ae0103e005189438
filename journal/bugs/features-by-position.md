# Named features were taken by position

**Found by.** An independent check of inputs.

**How it showed.** Queries of `hour` were answered among points of `amount`. The transformer ignored the order of labels that are not
strings.

**Cause.** A file forgot the name of a lone feature. The transformer left its check to scikit-learn.

**Fix.** Both use `columns.in_order_of`.

**Test.** `test_a_lone_feature_is_matched_by_name` in `tests/local/test_misread_input.py`, and
`test_the_transformer_matches_labels_that_scikit_learn_passes_over` beside it.

**Cost.** None.
