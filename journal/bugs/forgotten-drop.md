# A batch whose drop no node remembered passed for a copy of its successor

**Found by** a reading of [the first fix](revived-batch-stood-for-its-successor.md).

**How it showed.** `adopt` called the later ingest a second copy, and `discard` took it. The repeated drop then left the dataset without either.

**Cause.** Only a node's note counted as proof of the drop.

**Fix.** The successor is proof itself: it could not have been acknowledged while the earlier batch had its name. Ordinals tell which is the earlier, and without them, that it came from the backup.
The write that lets a twin stand for an orphan now compares the key's revision, so it cannot land late. That guard has no test.

**Test.** `test_a_batch_whose_drop_no_node_remembers_does_not_stand_for_its_successor` in `tests/cluster/restore/test_second_copies.py`. `test_orphans.py` staged true second copies by erasing the notes, and now erases the order too.

**Cost.** If the earlier batch was only forgotten by another restore, `adopt` asks for a needless drop. The dataset has the same points either way.
