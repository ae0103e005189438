# Ray's start made a host's folder again, open to all

**How it showed.** If `run_dir` was cleaned just before a host started Ray's head or raylet, the host's folder came back with mode 755. The host's next start refused it until someone removed it.

**Cause.** `ray_launch._fresh_folder` made any missing parents, with the usual mode.

**Fix.** The registry makes its own folder, private, and `_fresh_folder` makes only what lies inside.

**Test.** `test_a_folder_that_was_cleaned_away_comes_back_private_when_ray_starts`.

**Cost.** None.
