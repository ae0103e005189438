# Arguments were ignored

**Found by.** An independent check of inputs; the empty list by an independent check of clients.

**How it showed.** `vector_column` and `id_column` did nothing beside a matrix. Of a frame given as `keep`, only the names were used. An
empty list of queries on Ray gave the points' own lists.

**Cause.** Each was read only by the branch that expected it.

**Fix.** Each is refused, as is `--first-id` beside ids. Names are taken if either the points or the queries have columns.

**Test.** `test_names_of_columns_are_not_ignored_beside_a_matrix` in `tests/local/test_misread_input.py`, with
`test_values_to_keep_are_not_taken_for_their_names` and `test_an_empty_list_of_queries_is_not_a_search_of_the_points`.

**Cost.** A program that passes names with every format must leave them out for matrices.
