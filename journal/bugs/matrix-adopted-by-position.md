# An orphaned matrix took the names of a later batch unasked

**Found by** testers of ba6d3ef2.

**How it showed.** While a matrix of (x, y) was on hosts that were off, a table of (y, x) began the dataset again. `adopt --all` joined them, and the job compared x with y.

**Cause.** Adoption always went by position.

**Fix.** It asks for `--by-position` unless a batch's record has that word, or a batch stood beside the orphan or has no names either.

**Test.** `test_a_matrix_takes_the_names_of_a_later_batch_only_on_someones_word` in `tests/cluster/restore/test_before_the_adoption.py`.

**Cost.** One field of a record.
