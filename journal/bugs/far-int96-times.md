# A kept time of 9999-12-31 became one of 1816

**How it showed.** With `--keep`, a far date that Spark had written as INT96 came back as another date, and `verify` agreed.

**Cause.** Arrow reads INT96 as 64 bits of nanoseconds, and wraps what does not fit.

**Fix.** Before the job, a kept INT96 column is read in milliseconds, and refused if a time is out of range. Reading it in microseconds instead would change the type that datasets have recorded, and cut Impala's nanoseconds.

**Test.** `test_sparks_times_are_kept_as_they_are_or_refused`.

**Cost.** Such a column is read once more. What was stored before is not mended.
