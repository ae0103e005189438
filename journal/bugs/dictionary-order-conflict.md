# The order of a dictionary passed for a change of values

**How it showed.** The same keyed rows, ingested again in another order, were refused as having "other values" of a kept column that was a list of dictionary-encoded text.

**Cause.** The two columns are compared as Parquet bytes, and the writer stored each nested dictionary as it found it, in the order in which its values had first appeared.

**Fix.** The comparison writes plain values.

**Test.** `test_the_order_of_a_dictionary_inside_a_kept_column_is_no_difference`.

**Later.** Nested dictionaries with indices of 8 bits could together have more values than those count. The comparison then crashed, and a single file of them was stored but could not be read.
They are now compared written out, and `ingest` reads such columns back before it stores anything (`test_dictionaries_that_are_too_many_for_one_index_are_compared_or_refused`).
