# `verify` passed kept values of another type

**How it showed.** A time in another unit, and an amount that had lost its sign, passed as the input's.

**Cause.** A value was hashed by its bits alone.

**Fix.** The hash also covers what the type means: its width, sign or unit, and whether it is text. It still passes over how a value is encoded.

**Test.** `test_the_same_bits_in_another_type_are_caught`, in `tests/local/test_verify_kept.py`.
