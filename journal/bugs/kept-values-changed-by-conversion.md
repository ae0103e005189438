# Kept values became addresses, ordinals or shorter bytes

**Found by.** An independent check of inputs.

**How it showed.** UUIDs in a Polars frame were kept as eight bytes of their addresses, January 2027 as 684, and NumPy's bytes up to their
first zero.

**Cause.** Whatever Arrow made of a column was believed.

**Fix.** One function converts each column in memory. It refuses Polars' Objects, and mixed values that Arrow would change, such as a time
among dates. An extension type is kept only if it is known to speak for itself. Polars does not mark Objects in its stream, so the frame's
own types are asked.

**Test.** `test_objects_of_polars_matter_only_where_they_are_used` in `tests/local/test_misread_input.py`, and the three tests after it.

**Cost.** A `Period` in a file is refused, and one in a frame becomes text.
