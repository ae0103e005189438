# Two runs shared one stage, and committed a part or a mixture

**How it showed.** The folder that would hold `OUT` was cleared under `knn` or `export`, and the command was started again. The first run
exited with 0, and `OUT` had some of its rows, or the second run's.

**Cause.** `.OUT.partial` was locked by inode but used by name, and nothing was checked before the rename.

**Fix.** Each run makes `.OUT.partial-<random>` with mode 0700, and reaches it through a descriptor (`core/private_folder.py`). Before the
rename it counts the rows in the files' footers against the report, and makes sure that the name still leads to its stage. Otherwise it
exits with 7.

**Test.** `test_a_run_whose_folder_was_cleared_fails_and_spares_the_next_run` and `test_a_run_that_has_lost_one_file_commits_nothing`, in
`tests/local/test_staging.py`.

**Cost.** A `.OUT.partial` that a killed run of an earlier release left is no longer cleared, since nothing shows that it is a stage.
