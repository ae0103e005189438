# `backup` to a folder ended with the system's error

**Found by** an independent check of the operator's tools.

**How it showed.** It exited with 1 and an errno, after it had made the snapshot.

**Cause.** Only the rename at the end met the folder.

**Fix.** A folder is refused first, with 3.

**Test.** `test_a_folder_is_no_name_for_a_backup` in `tests/cluster/restore/test_backup.py`.

**Cost.** None.
