# Running a day again replaced its backup

**Found by** testers of ba6d3ef2.

**How it showed.** After a week's days were run again, no backup from before that was left.

**Cause.** The night always wrote `DAY.etcd`.

**Fix.** It takes the first free name of `DAY.etcd`, `DAY.2.etcd` and so on. To make no second backup was rejected, since a rerun often follows a mended feed.

**Test.** `test_a_night_after_a_restore_changes_nothing_until_the_orphans_are_adopted` in `tests/cluster/night/test_own_lists.py`.

**Cost.** One more file for each rerun.
