# A restore put a dropped batch back into jobs in silence

**Found by** testers of ba6d3ef2.

**How it showed.** A bad batch was dropped after the backup, and its files stayed for a result. After the restore, the next job had its rows, though every node had reported the drop.

**Cause.** Only orphans were compared with those reports.

**Fix.** `run` and the commit refuse the dataset, and `adopt --all` names the batch, until it is dropped again or kept by `orphans adopt FOLDER`. To drop it unasked would defeat a restore that is meant to undo a mistaken drop.

**Test.** `test_no_job_reads_a_batch_whose_drop_was_undone_until_someone_decides` in `tests/cluster/restore/test_before_the_adoption.py`.

**Cost.** One read of etcd for each job and commit.
