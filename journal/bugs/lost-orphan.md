# An orphan that no disk held blocked its job's id for ever

**How it showed.** `run` refused the id and advised `orphans adopt` or `discard`, and both exited with 5. Its pin kept the files of dropped
batches.

**Cause.** A label in the catalog outlives the reports of its holders, which have leases, and the commands looked only for reports.

**Fix.** A label alone makes an orphan, with no nodes. It is listed, `adopt` says that its files are on no node, and `discard --last-copy`
removes it with its pin.

**Test.** `test_an_orphan_that_no_disk_holds_any_longer_can_be_discarded`, in `tests/cluster/restore/test_across_a_restore.py`.
