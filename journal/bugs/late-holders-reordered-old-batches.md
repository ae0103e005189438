# An earlier release's orphans changed places if their holders came back late

**Found by** an independent check of the operator's tools.

**How it showed.** `adopt --all` took a batch of `91b70f1` while the holders of an older one were still off. The second `adopt --all` put the older one after it, and `--on-repeat first` kept the wrong rows.

**Cause.** Such batches take their places in the order of their adoption, and `adopt --all` ordered only those that it could see.

**Fix.** It takes none of them until every node has been up or is written off. Jobs wait for that anyway. If a host that was written off returns with an older orphan, `adopt --all` leaves that one, and says why.

**Test.** `test_they_wait_for_the_hosts_that_may_have_older_ones` in `tests/cluster/restore/test_as_it_was.py`.

**Cost.** One more `adopt --all`, once the hosts are up.

**Since then,** [no clock orders orphans](../designs/order-of-orphans.md), and the tests of the clocks have gone.
