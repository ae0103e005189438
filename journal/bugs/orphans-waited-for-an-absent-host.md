# Orphans kept one copy while a host was away

**Found by** testers of `ba6d3ef2`.

**How it showed.** One host did not return after a restore. The orphans that lay on it got no second copy until five minutes after it was written off, and the loss of one more host destroyed a batch.

**Cause.** To spare needless copies, their repair waited for every node that had not been heard since the restore. Only the loss of a node that had reported an orphan ended that wait.

**Fix.** It waits only for a node that answers and has yet to join, and for a bounded time.

**Test.** `test_an_orphan_is_copied_although_its_other_holder_has_been_away_since_before_the_restore` in `tests/cluster/repair/test_sending.py`.

**Cost.** An orphan whose holder starts late after a restore keeps a third copy until it is adopted.
