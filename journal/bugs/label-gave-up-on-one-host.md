# One full host of eight nodes failed a job

**Found by** an independent check of full disks.

**How it showed.** Every task was done, and the job failed because no node took its label, although two hosts had room.

**Cause.** The writer gave up after eight refusals, and spent them all on one host.

**Fix.** It gives up only once eight hosts have not answered, and tries the other nodes of a silent host last. A refusal costs no wait, and so is not counted.

**Test.** `test_a_label_is_stored_though_eight_nodes_refuse_it` in `tests/cluster/repair/test_stubborn_disks.py`.

**Cost.** None.
