# The copies of orphans were neither counted nor repaired

**How it showed.** A batch was acknowledged after a backup, and the catalog was restored, which made it an orphan. Its two holders' disks were then emptied in turn, each after `status` had said
"every one is on two hosts". The batch was lost, and no alert fired.

**Cause.** `status` and repair both go by the catalog's lists of copies, and an orphan has none.

**Fix.** An orphan's label names its files, and the nodes that have reported the folder are asked which of those they hold. `status` adds the ones that are on one host to `short_of_copies`.
The first member has another host fetch each, after `repair_after_seconds`, and once no node is unheard of since the restore.
While some node is away it waits five minutes, since that node may have the second copy, and a needless one would stay until adoption. Counting without repairing would have left an operator who waits for
a clear `status` before adopting to wait for ever. For the same reason a file that no node shows is counted only while a node that has the folder does not answer.

A new holder first gets the label, and the mark that the folder was sealed. The first form of this fix copied only the files, so once both first disks had gone,
a second restore took the batch for one that was never finished, and a job left it out. It also made a needless third copy if a first holder was slow to report, so those are now asked too.

Nothing is deleted. The collector keeps the new copy because the catalog has the label, and repair removes any spare after adoption. The metric `kestrel_orphans` is among the alerts.

Nothing says what an orphan without a label should hold, so [only the files that some node shows are counted](orphans-not-scrubbed.md). It was never acknowledged, or was written by an earlier release, or has lost both labels.
So while there are orphans, `status` says only that no file is known to be short.

**Test.** `test_an_orphan_is_counted_and_repaired_and_so_outlives_both_its_disks`, in `tests/cluster/repair/test_silent_holders.py`. It fails without the fix.
The test after it shows that a node which comes and goes does not restart the five minutes, as it did at first.
`test_hosts_that_take_no_file_do_not_keep_an_orphan_short_for_good`, in `tests/cluster/repair/test_orphan_copies.py`, fails if a file's targets are the same in every pass.

**Cost.** One more read of etcd for `status`, and for one node in each pass. While there are orphans, `status` lists each on its holders, and waits up to five seconds for one whose disk is stuck.
