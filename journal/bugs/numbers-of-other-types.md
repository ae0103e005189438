# NumPy's numbers and unaligned ids raised bare errors

**How it showed.** A NumPy integer for `k`, `threads` or `memory` raised a `TypeError` from JSON, an unaligned `ids` array a `BufferError`, and `k=5.0` failed a cluster's job as malformed.

**Cause.** Options went into JSON as they came, and ids were made contiguous but not aligned.

**Fix.** `JobOptions` and the resources become plain numbers first. One that is not whole is refused with an `InputError` that names it. Unaligned ids are copied.

**Test.** `test_numbers_may_be_numpys_or_whole_floats`, `test_a_count_that_is_not_whole_is_refused` and `test_arrays_need_not_be_aligned`.
