# The header of a joined CSV became a point

**Found by** a tester of ba6d3ef2.

**How it showed.** Two files with the header `id,0,1,2` were joined with `cat`. The second header became the top outlier, and its id turned all ids into keys.

**Cause.** A repeated header was noticed only because names are not numbers.

**Fix.** A row that equals the names is refused with its line. With that in place, pandas' header for a matrix, `,0,1,2`, is taken for one, given `--vector-column`. It used to be refused even then.

**Test.** `test_the_header_of_a_joined_file_is_no_point`, and `test_the_header_that_pandas_gives_a_matrix_is_one` in `tests/local/test_saved_files.py`.

**Cost.** One comparison for each row.
