# `verify` crashed while loading arrays on threads

**How it showed.** About once in 600 runs, with "AST constructor recursion depth mismatch".

**Cause.** `np.load` parses a header with `ast`, which is not safe for threads in Python 3.11.7.

**Fix.** The join's temporary files have a fixed binary header, and nothing is parsed.

**Test.** `test_the_join_outlasts_garbage_collections_that_switch_threads`, in `tests/test_verify.py`.

**Cost.** The format of those files changed. They last for one verification.
