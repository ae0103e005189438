# `verify` called swapped arguments a bug

**Found by** a developer who tried the wheel.

**How it showed.** With a matrix in the result's place, it exited with 1 and a `KeyError`.

**Cause.** A matrix has no columns to check when it is opened.

**Fix.** It is refused with 3, and the message gives the order.

**Test.** `test_points_in_the_place_of_the_result_are_refused` in `tests/test_verify.py`.

**Cost.** None.
