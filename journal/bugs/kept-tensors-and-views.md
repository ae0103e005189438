# Keeping a tensor, or text within a list, failed after the search

**How it showed.** `--keep` of a tensor column, or of a Polars list or struct of text, ended with an error of Arrow's.

**Cause.** Arrow cannot make an empty array of some tensors from a list, nor reorder views of text. Only views at a column's top were made plain.

**Fix.** Empty tables are made without arrays, and views within lists and structs become plain text too.

**Test.** `test_tensors_and_lists_of_views_are_kept`, `test_views_within_a_polars_frame_are_kept`.

**Cost.** Such a column is recorded with its plain type, so a dataset that has it as views, and could never be exported, takes no new batch.
