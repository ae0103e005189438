# Named features were taken by position

**Found by.** An independent check of inputs.

**How it showed.** Queries of `hour` were answered among points of `amount`. The transformer ignored the order of labels that are not
strings.

**Cause.** A file forgot the name of a lone feature. The transformer left its check to scikit-learn.

**Fix.** Both use `columns.in_order_of`.

An independent check of the readers found that the transformer then refused `pd.DataFrame(matrix)` beside a frame with names, which
scikit-learn takes by position. So does the transformer now. Beside other numbers, 0, 1, ... are still labels, since a pivot makes such.

**Test.** `test_the_transformer_takes_a_frame_without_names_by_position` and
`test_a_lone_feature_is_matched_by_name` in `tests/local/test_misread_input.py`, and
`test_the_transformer_matches_labels_that_scikit_learn_passes_over` beside it.

**Cost.** None.
