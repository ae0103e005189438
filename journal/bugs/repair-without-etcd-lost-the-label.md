# Without etcd, repair copied a file and not its label

**Found by** testers of `ba6d3ef2`.

**How it showed.** Two members of etcd were destroyed, and later a file's other first holder. After the restore, a committed result was called unfinished. Beyond 32 nodes, a job committed without an acknowledged batch whose file was whole.

**Cause.** A taker made its label and its mark from etcd. Three more holes of that kind showed in the code: a copy that was not yet listed was never itself copied, nothing was copied
if the lost hosts had left the members before etcd stopped, and the repair of orphans read etcd at each step.

**Fix.** The label and the mark go ahead of every copy. A taker is told of copies that etcd has not listed. A sender goes by its mirrors once etcd has failed to answer, and so does the leader of the orphans' repair.
See [the design](../designs/copies-that-travel-whole.md).

**Test.** The first three in `tests/cluster/repair/test_sending.py`, and `test_an_orphan_is_copied_while_etcd_is_silent_too`.

**Cost.** Up to two more synced files for each folder and taker in a pass. For a batch of one small file, that is three syncs in place of one. Five nodes follow the orphans' labels.
