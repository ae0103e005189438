# After a restore, a dropped batch stayed short of copies

**How it showed.** Seed 4,922,001,001 of the promise check waited in vain for a whole cluster after a restore under load. It therefore never adopted the orphans, and a listing then lacked three of them.

**Cause.** Jobs that were unfinished at the backup held batches that had been dropped. The jobs ended, and the batches were rightly deleted.
The restore brought the jobs back as failed, and a failed job keeps its batches for a retry. So the catalog listed files that no disk had, and `status` counted them for good.

**Fix.** Once every holder of a file of a dropped batch has owned up to not having it, and only jobs that have stopped hold that batch, its missing files are no longer counted.
A retry of such a job is refused with exit 10, and is told to delete the job and run it again, so it gets no other batches in silence.
Nothing is deleted and no pin is let go: a copy that turns up is taken back into use, and the retry then works. A batch that a result or a running job reads is counted as before.

A batch that was live at the backup, or a job that had committed, may have been removed since as well. The catalog cannot tell that from a loss, so `status` names them until they are
dropped or deleted again, as the manual says. Such a drop used to leave the count as it was, if a failed job held the batch. Now it clears it.

**Test.** `test_a_restore_leaves_no_dropped_batch_short_of_copies`, in `tests/cluster/restore/test_across_a_restore.py`, has all three cases.

**Cost.** One more read of etcd for `status` while some file has no holder, and a few for each retry of a job.
