# Kept values became addresses, ordinals or shorter bytes

**Found by.** An independent check of inputs.

**How it showed.** UUIDs in a Polars frame were kept as eight bytes of their addresses, January 2027 as 684, and NumPy's bytes up to their
first zero.

**Cause.** Whatever Arrow made of a column was believed.

**Fix.** One function converts each column in memory. It refuses Polars' Objects, and mixed values that Arrow would change, such as a time
among dates. An extension type is kept only if it is known to speak for itself. Polars does not mark Objects in its stream, so the frame's
own types are asked.

An independent check of the readers found three ordinary forms that this fix broke. A frame's column called `name` was taken for a series'
name, NumPy's `StringDType` has no byte order to set, and a gap in an index of pandas was not taken for one. All are kept again, as
`test_text_is_kept_from_any_container` shows.

**Test.** `test_objects_of_polars_matter_only_where_they_are_used` in `tests/local/test_misread_input.py`, and the three tests after it.

**Cost.** A `Period` in a file is refused, and one in a frame becomes text.
