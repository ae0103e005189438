# The folders that were made for a durable result were not synced

**How it showed.** By the calls made, and not by a power cut: `knn --fsync` or `export --fsync` to `new/2026/03/out` made three folders, and synced only the last.
So did a job on Ray that writes to a disk. On a file system that does not order such changes, a power cut could take the whole result after exit 0.

**Cause.** Only the folder that holds the result was taken to be new.

**Fix.** Every folder above it on the same file system is synced.

**Test.** `test_the_folders_that_are_made_for_a_durable_result_are_durable_too`, in `tests/local/test_staging.py`.

**Cost.** One `fsync` for each level, once for a result.
