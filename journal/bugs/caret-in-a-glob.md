# `[^3]` in a glob selected only the third

**Found by** a tester of ba6d3ef2.

**How it showed.** `day=0[^3]` read the one day that it was meant to leave out.

**Cause.** `fnmatch` negates a set only with `!`. The shell and Spark also take `^`.

**Fix.** A pattern's sets are respelt when it is parsed.

**Test.** `test_a_caret_negates_a_set_as_in_the_shell` in `tests/local/test_saved_files.py`.

**Cost.** None.
