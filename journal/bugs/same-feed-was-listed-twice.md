# A feed that was ingested again got a late list

**Found by** testers of ba6d3ef2.

**How it showed.** A longer window gave each day that came back a `.late` list. So did a night that ran between a restore and `orphans adopt`.

**Cause.** A list covered the folders of batches, and each ingest makes a new one.

**Fix.** An entry records its batches' contents too. The digest alone was the first plan, but it leaves out the kept columns, so a feed with corrected cards would never have been listed. A night also asks for orphans before it changes anything.

**Test.** `test_the_same_feed_again_gets_no_late_list_but_one_with_corrected_cards_does` and `test_a_night_after_a_restore_changes_nothing_until_the_orphans_are_adopted` in `tests/cluster/night/test_own_lists.py`.

**Cost.** One read of the day's manifests. Entries of 0.5 have no contents, so a day that had expired before the upgrade is known again only by its count of rows.
