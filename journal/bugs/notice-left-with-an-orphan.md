# Two hosts with notice took an orphan with them

**Found by** an independent check of the operator's tools.

**How it showed.** After a restore, the two holders of an acknowledged batch got notice 40 s apart, before it was adopted. Each said within a second that it had handed over. Their disks went, and the batch was lost.

**Cause.** A hand-over went through the catalog's manifests, and an orphan has none. The manual said so, which did not make it right. Repair of orphans waits five minutes for a holder that is away.

**Fix.** The hand-over takes in the files of every orphan on the disk, by its label, and makes each safe by the same steps as any other file. A new holder gets the label and the mark first. It need not have reported the folder to hand it on in its turn.

**What did not work.** A shorter wait in the repair of orphans was dropped on paper: it would not hold the leaving node back, and it does nothing until every node has been up.

**Test.** `test_an_orphan_outlasts_notice_to_each_of_its_holders`.

**Cost.** Each pass of a hand-over makes one more read of etcd, and one for each orphan on the disk.
