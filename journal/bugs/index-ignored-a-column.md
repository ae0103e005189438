# `Index` ignored the name of a column

**Found by** an independent check of the Python interface.

**How it showed.** `Index(matrix, id_column=0).search()` searched the ids as a feature, and every list was wrong. The same check found that Spark's `"TV 55\", black"` refused a whole CSV.

**Cause.** Every other way in called `refuse_unused_option`. In the CSV, a strict reader sees no fault in that cell, only one cell too many, so the line was never respelt.

**Fix.** A search is refused if neither the points nor its queries have named columns. A line with too many cells and such a quote is respelt.

**What did not work.** Refusing in the constructor would break an index of a matrix that is asked about tables.

**Test.** `test_an_index_of_a_matrix_ignores_no_name_of_a_column` and `test_no_row_is_lost_below_a_cell_with_odd_quotes` in `tests/local/test_misread_input.py`.

**Cost.** None.
