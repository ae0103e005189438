# `--on-repeat first` lost distinct points of an earlier release's matrices

**Found by** a reading of [the first fix](row-numbers-taken-for-repeats.md).

**How it showed.** Two matrices that `91b70f1` had ingested both had the ids 0, 1, 2 and so on. The job left out the second's rows.

**Cause.** Their records do not say that they were matrices.

**Fix.** Such a batch is taken for one if its ids are just those, as uint64, and most of the rows that it would lose have other vectors. A table that was corrected keeps most of its vectors, and passes.

**What did not work.** Refusing overlaps of `--first-id` too was rejected. Those ids are the user's own, and a corrected matrix that is sent again under them cannot be told from other points. `--on-repeat first` promises the older row there.

**Test.** `test_nor_are_those_of_matrices_that_an_earlier_release_numbered` in `tests/cluster/jobs/test_many_repeats.py`.

**Cost.** An earlier release's table with those very ids, in which most repeats were corrected, now fails the job until it is ingested again.
