# `verify` passed neighbours that were no ids, and broke down on other malformed columns

**How it showed.** A result that listed the neighbour 41.5 was verified, as were lists in a narrower type than the ids, and negative neighbours
that wrap around to unsigned ids. A null or negative id, text in place of numbers, a column twice, or a report
without `k` gave exit 1, and a missing column exit 3. Right distances that had been widened to float64 were refused, for their scores.

**Cause.** The columns were cast to the expected types before anything looked at them.

**Fix.** Their types are checked first, and a cast must change no value. Each of these faults gives exit 12.

**Test.** `test_a_malformed_column_is_caught` and the three tests after it, in `tests/test_verify.py`.

**Cost.** A pass over each batch's ids and neighbours, and two more reads of each file's footer.
