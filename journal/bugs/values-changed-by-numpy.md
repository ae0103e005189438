# NumPy rounded wide integers, and bared masked values

**Found by.** An independent check of inputs.

**How it showed.** Times in nanoseconds beside floats in a list were rounded. The transformer searched the numbers under a mask.

**Cause.** The checks ran after NumPy's conversion, or not at all in the transformer.

**Fix.** `inputs.refuse_changed` compares what was given with the matrix, for every way in.

**Test.** `test_numpy_neither_rounds_an_integer_nor_bares_a_masked_value` in `tests/local/test_misread_input.py`.

**Cost.** One more pass over a list of rows.
