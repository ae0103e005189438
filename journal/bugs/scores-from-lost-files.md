# `kestrel.knn(scores=True)` returned rows that it had never read

**How it showed.** If a file went from the temporary folder before it was read back, its rows had whatever neighbours and scores the memory held.

**Cause.** `gather` filled empty arrays from the files that it found, and did not count.

**Fix.** It marks each row that it fills, and raises `UnavailableError` if one is left.

**Test.** `test_scores_are_not_gathered_from_a_temporary_folder_that_has_lost_rows`.
