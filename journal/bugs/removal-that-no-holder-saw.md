# `adopt --all` undid a removal that no holder had seen

**Found by** a reading of [the first fix](adoption-revived-removed-results.md).

**How it showed.** A batch was dropped, and a result deleted, while both holders were down. After a restore, both were adopted.

**Cause.** Only holders noted a removal.

**Fix.** One node of each control host notes every removal. It already mirrors the manifests, so it asks only about those that vanish. It forgets a note once that orphan is adopted. An independent check had a host that was off meanwhile report the old drop, so a folder that was sealed since the restore is no longer reported.

**What did not work.** Notes on every node were rejected: after a restore, 400 nodes would each report them all. If no disk that saw a removal survives, nothing tells it from data that is wanted.

**Test.** `tests/cluster/restore/test_unseen_removals.py`. It replaces a test that erased every node's report, and that nothing could have passed.

**Cost.** A node keeps up to 10,000 empty files in place of 2,000, with one sync for each set of them.
