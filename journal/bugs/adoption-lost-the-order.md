# Adopted batches lost their order

**Found by.** An independent check of restores.

**How it showed.** Six overlapping batches were adopted in the order of their random folder names. `--on-repeat first` then kept other rows,
nearly every list differed, and `verify` passed.

**Cause.** Only etcd's revisions held the order, and a label has none.

**Fix.** A batch's record, and so its label, has an `ordinal`: the catalog's generation and revision just before the record. Labels of
earlier releases have none. `adopt --all` takes those by their clients' clocks, and leaves any that tie for the operator to name.

**Test.** `test_batches_keep_the_order_of_their_ingests` in `tests/cluster/restore/test_as_it_was.py`.

**Cost.** One more field, which earlier releases pass over. For their orphans the order is only as right as the clocks were.
