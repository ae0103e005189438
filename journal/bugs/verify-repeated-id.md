# `verify` passed a result in which one id had two rows

**How it showed.** Above two million points it said that each id has one row, of an input and a result that both repeated an id.

**Cause.** Only a random slice of the ids was searched for repeats. The salted sums showed only that both sides had the same ids.

**Fix.** The join sees every row's id, and now refuses one that two rows offer. With queries, both sets of ids are sorted. `--quick` leaves the join out, and now says that it has not checked this.

**Test.** `test_an_id_that_input_and_result_both_repeat_is_caught`, in `tests/test_verify.py`.
