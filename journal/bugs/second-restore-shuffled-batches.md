# A second restore shuffled an earlier release's batches

**Found by** an independent check of restores.

**How it showed.** `restore` and `adopt --all` were repeated. The batches that `91b70f1` had ingested changed places, 415 of 450 lists were wrong, and `verify` passed.

**Cause.** The first adoption gave each an ordinal. That reached only the labels that were saved again, and the second adoption took those batches first.

**Fix.** Such an ordinal is ignored in a label, so every adoption starts from the same facts.

**What did not work.** Saving every label again was rejected: a holder may be down, or the next restore come first.

**Test.** `test_what_an_earlier_adoption_left_in_some_labels_changes_no_order` in `tests/cluster/restore/test_order_of_orphans.py`.

**Cost.** An order that the operator gave by naming the orphans must be given again, as the manual already asks.

**Since then,** [no clock orders orphans](../designs/order-of-orphans.md), and the tests of the clocks have gone.
