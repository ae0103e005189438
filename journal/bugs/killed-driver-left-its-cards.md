# A killed driver left its kept columns on its disk

**Found by** testers of `ba6d3ef2`.

**How it showed.** Each `knn --ray --keep` that was killed during the join left the cards in the temporary folder for good. Copies of a bucket's input, CSV spools and the key for `etcdctl` could stay likewise.

**Cause.** They were plain temporary folders, which nothing could tell from those in use.

**Fix.** All are a `ScratchFolder`, which is locked while in use. Making one removes the unlocked ones of this user and machine beside it. An empty one is left, since its maker may be about to lock it.

**Test.** `tests/local/test_scratch_folder.py`.

**Cost.** One listing of the temporary folder for each. What was left stays until Kestrel next makes one there.
