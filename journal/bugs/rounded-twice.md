# Large integers were rounded twice

**How it showed.** `verify` rejected a result whose features were integers beyond 2^53.

**Cause.** The engine rounded to float64 and then to float32. Just beyond the middle between two float32, that picks the farther.

**Fix.** It rounds once.

**Test.** `test_a_large_integer_is_rounded_once`.

**Cost.** Such input, which only `--round-float64` admits, gets another digest.
