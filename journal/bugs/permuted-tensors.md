# The permutation of a tensor was ignored

**Found by.** An independent check of inputs.

**How it showed.** Tensors that were made from a transposed array were compared with other coordinates of another file.

**Cause.** Readers saw only the stored lists.

**Fix.** Such tensors are refused, in the engine, in memory and on Ray. Reordering them would have taken code in each, for a rare form.

**Test.** `test_tensors_that_are_stored_in_another_order` in `tests/local/test_misread_input.py`.

**Cost.** An input whose tensors were all permuted alike had right lists, and is refused too. So is a Parquet file of lists with such a
column that is not used.
