# A drop that was killed could not be repeated

**Found by** an independent check of storage.

**How it showed.** A drop of 200 slices was killed half-way. The same command then exited with 5, and the rest stayed in later jobs.

**Cause.** A drop takes several transactions, and refused all its names if one was not live.

**Fix.** Its first transaction leaves a note under the fingerprint of its names, and its last removes that. While the note stands, the same names may be partly gone.

**What did not work.** Passing over every unknown name was rejected: a mistyped one would leave its batch in, with exit 0.

**Test.** `test_a_drop_that_was_killed_is_finished_by_the_same_command` in `tests/cluster/catalog/test_many_batches.py`.

**Cost.** A job that is submitted between the two commands still has the rest.
