# A catalog that was restored on one host of three answered beside the old one

**Found by** an independent check of partitions.

**How it showed.** `batches` and `drop` exited with 0 on the host that was cut off, and the old catalog then committed a job with the dropped points.

**Cause.** Three hosts need no gate, because a catalog does nothing until it has two voters. But only the nodes counted the voters.

**Fix.** The gate counts them, in a restored catalog of three hosts.

**Test.** `test_a_catalog_that_was_restored_on_one_host_of_three_answers_once_it_has_a_second` in `tests/cluster/restore/test_replaced_catalog.py`.

**Cost.** Such a catalog lists nothing until `kestrel etcd add`, which its error names.
