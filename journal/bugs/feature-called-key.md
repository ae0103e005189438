# `verify` rejected a CSV with a feature called `key`

**Found by** an independent check of `verify`.

**How it showed.** With ids of text, `verify` exited with 12 for a right result.

**Cause.** A result keeps such ids as `key`. `verify` took that for the name of a kept column of the input, and so left the feature out.

**Fix.** The result's key is not among the names that the input is asked to keep.

**Test.** `test_verify_accepts_a_csv_with_keys_and_a_feature_called_key` in `tests/lake/test_unusual_requests.py`.

**Cost.** None. A report of `91b70f1` does not name its key, so its features must be named with `--vector-column`.
