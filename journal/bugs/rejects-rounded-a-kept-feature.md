# `--reject-to` rounded a kept feature that was named in another case

**Found by** a tester of ba6d3ef2.

**How it showed.** With `--keep amount` for the column `Amount`, a night with a bad row stored 1234567.875 for 1234567.89.

**Cause.** The good rows were written under the names that were asked for, and their unrounded copy under the file's own.

**Fix.** Both are written under the names that were asked for.

**Test.** `test_a_kept_feature_is_not_rounded_when_a_row_is_set_aside` in `tests/local/test_saved_files.py`.

**Cost.** None.
