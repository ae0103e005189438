# One kept value could stop `outliers` and `report`

**How it showed.** The job committed and verified, and then `outliers` exited with 1 and listed no card, each time, if one listed row kept a merchant's name in Latin-1,
a date in the year 0, or the last second of 9999 in a zone east of Greenwich. Without pandas, which Kestrel does not require, any time with nanoseconds did the same.

**Cause.** `core.text.texts` made a Python value of each, and Python holds fewer values than Arrow.

**Fix.** Where that fails, the value is worded from its bits, at any depth of a list, a struct or a map. A stray byte is listed as `\xe9`, and such a time in UTC.

**Test.** `test_one_value_that_python_cannot_hold_does_not_stop_the_list`, `test_nanoseconds_are_listed_and_found_without_pandas`.

**Cost.** None.
