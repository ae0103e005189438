# After a restore, a dropped batch stays short of copies (open)

**How it showed.** Seed 4,922,001,001 of the promise check waited in vain for a whole cluster after a restore under load. It therefore never adopted the orphans, and a listing then lacked three of them.

**Cause.** This is from that run's logs, and was then staged on its own. Jobs that were unfinished at the backup held batches that had been dropped. The jobs ended, and the batches were rightly deleted.
The restore brought the jobs back as failed, and a failed job keeps its batches for a retry. So the catalog lists files that no disk has, and repair cannot end.

**Not fixed.** No fix has been tried yet. Deleting the failed job clears it. A fix must not give the job other batches in silence, and must leave a result that is an orphan its kept columns.

**Test.** `test_a_restore_leaves_no_dropped_batch_short_of_copies`, in `tests/data/test_across_a_restore.py`, is expected to fail.
