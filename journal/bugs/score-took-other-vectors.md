# `score` took other vectors for those of the job

**Found by** an independent check of the nightly work.

**How it showed.** With a feed that had been mended since the export, a late fraud scored about 1, where the job scored it in the hundreds. And
the right input of an export with keys was refused.

**Cause.** Only the number of rows, the dimension and the neighbours' ids were compared. Rows were numbered from 0, and not as a cluster does.

**Fix.** The report of `kestrel knn --scores` has `points_digest`. So has a job's, as the sum of its batches' digests, if they have integer ids. The numbers of other batches' rows
follow from their digests. Any other folder, such as one of an earlier release, is its own witness: each point must lie as far from its
first and last neighbour as its row says. Checking only the neighbours that were found would have missed a point that moved away.

**Test.** `test_late_points_are_not_scored_against_an_input_with_one_other_vector` in `tests/local/test_comparisons.py`;
`test_an_export_scores_late_points_only_against_the_points_of_its_job` in `tests/cluster/jobs/test_afresh.py`.

**Cost.** One more pass over the input in `score`, and in `knn --scores`, where it took 0.7 s of CPU for a million points of 24 dimensions.
Without a digest, `score` also makes a temporary copy of the vectors, and reads the whole result. That check cannot see an input that was
shifted or turned as a whole. An earlier release's folder holds nothing that could show it. See [why](inputs-with-two-meanings.md).
