# `--fsync` did not sync the folders that were made for `OUT`

**How it showed.** `knn IN results/2026/03/out --fsync` made three folders and synced only the last. A power cut after exit 0 could take the others' names, and the result with them.

**Cause.** A name is durable once the folder that holds it is synced, and only the folder that holds `OUT` was.

**Fix.** `core.files.sync_folders_above` syncs every folder above `OUT` that is on its file system and that the user can write. A killed run may have made them, so it does not matter which are new.
A `--ray` result on a disk does the same when it makes its folder.

**Test.** `test_fsync_reaches_every_folder_that_was_made_for_out` traces the calls, and `test_the_folders_that_are_made_for_a_durable_result_are_durable_too` also has the writer of `--ray`. No power is cut.

**Cost.** One `fsync` for each of those folders.
