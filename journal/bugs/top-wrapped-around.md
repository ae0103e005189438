# A NumPy integer for `top` wrapped around

**How it showed.** `outliers(np.int32(5000))` on 600,000 points raised an error from Arrow, and with `by` another such number never returned.
A folder's `neighbors(7.5)` answered for id 7, as it would for the wrong id that a large one becomes in a float.

**Cause.** [The options of a job](numbers-of-other-types.md) are made plain integers, but `top` was not, and the ranking multiplies it by the number of points.

**Fix.** `top` goes through `whole_number`. A folder takes only an integer for an id, as a job does.

**Test.** `test_top_may_be_any_whole_number`, `test_a_float_is_not_taken_for_the_id_near_it`.

**Cost.** None.
