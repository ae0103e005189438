# The permutation of a tensor was ignored

**Found by.** An independent check of inputs.

**How it showed.** Tensors that were made from a transposed array were compared with other coordinates of another file.

**Cause.** Readers saw only the stored lists.

**Fix.** Such tensors are refused, in the engine, in memory and on Ray. Reordering them would have taken code in each, for a rare form.

The engine first searched the bytes of the whole Arrow schema. An independent check of the readers found that a column of images which was
not used then refused the file. The schema is now parsed, and only the column of vectors is asked.

**Test.** `test_tensors_that_are_stored_in_another_order` in `tests/local/test_misread_input.py`.

**Cost.** An input whose tensors were all permuted alike had right lists, and is refused too.
