# Batches that a third type would hold were refused

**Found by** testers of ba6d3ef2.

**How it showed.** A kept decimal(4, 3) after decimal(5, 2) was refused, and so was a negative int32 after uint32.

**Cause.** A column took one of the two types, or none.

**Fix.** If the batch's values do not fit, it is cast to the narrowest type that holds both. Two cases stay refused, since the catalog knows the types of earlier batches and not their values: a NaN after integers, and negative ids after uint64.

**Test.** `test_kept_numbers_come_back_in_a_type_that_holds_all_days` in `tests/cluster/storage/test_results_in_python.py`.

**Cost.** One more pass over such a column.
