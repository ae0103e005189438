# A dropped batch was called lost after a restore

**Found by** fault seed 5000000002, in one run of continuous integration. It passed 21 plain runs afterwards, and failed 2 of 2 when a commit was held while a batch was dropped and a backup made.

**How it showed.** `verify` exited with 10: "every copy of shard-00000.parquet (part of batch b15) is gone or corrupt". `outliers --batch` said the same, and advised repeating the ingest. Nothing was lost: the user had dropped that batch.

**Cause.** A running job held the dropped batch when the backup was made. The job committed, and the files went. The restore brought back the batch's record without them, and readers took any batch with a record for one that must be there.

**Fix.** Readers of a result find its batches through `pins.locate_for_result`. For a result that holds no batches, a dropped batch is dropped, whoever else holds it, and they exit with 5 as the documents say.
A result that was adopted may hold a dropped batch. That counts as dropped once a file has no holder, unless its kept columns lie there.

**What did not work.** The first fix asked only whether a file had no holder. But a restored catalog lists holders until the nodes have looked at their disks.
Leaving out every dropped batch that nothing reads would have kept an adopted result from being verified against a batch that is whole.

**Test.** `tests/cluster/restore/test_spent_batches.py` holds the commit with a failpoint. Without the fix, `verify` and `outliers` each gave the message above.
