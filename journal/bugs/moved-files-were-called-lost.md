# Files that had moved since a backup were called lost

**Found by** an independent check of restores.

**How it showed.** A result moved to two other nodes, and an older backup was restored while those were off. `export` exited with 10, although both copies were sound.

**Cause.** The former holders struck their copies from the restored catalog, and a reader took an empty list of holders for a loss.

**Fix.** Readers ask [the one check of copies](../designs/copy-check.md), which calls no file lost while a node is unheard since a restore. `export` exits with 7 until those nodes are up.

**Test.** `test_a_folder_is_judged_by_what_the_disks_give_back` in `tests/cluster/repair/test_copy_check.py` holds the rule.
`test_export_calls_no_result_lost_that_has_moved_to_nodes_unheard_since_a_restore`, beside it, stages the whole case.

**Cost.** A reader asks the running nodes before it reports a loss, which was not timed. After a restore, a true loss is reported only once every node has been up or is written off.
