# `verify` hung on links in a result, and took a matrix beside it for rows

**How it showed.** With a link such as `latest -> .` in a right result, `verify` counted 41 times its rows and exited with 12. With two such links it never ended.
A broken link, or an `.npy` file that someone had saved there, also had it refused. `outliers` read all of these folders.

**Cause.** `verify` walked the result with what was once the lister of inputs, which follows every link and takes matrices.

**Fix.** It enters each real folder once, and takes only Parquet files that exist.

**Test.** `test_what_readers_pass_over_in_a_result_is_passed_over`, in `tests/test_verify.py`.
