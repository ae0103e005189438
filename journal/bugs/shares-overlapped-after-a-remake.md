# Shares of an export overlapped if the result was made again between them

**Found by** an independent check of lost results.

**How it showed.** Four shares exited with 0 and named one digest. A fifth of the rows were in none, and as many in two.

**Cause.** A share is every N-th file, and a remake was planned anew for the hosts that were left, so its files had other rows.

**Fix.** A remake takes its result's spec, and so its plan. A share's report also has a `layout`, made from the files' checksums, for
the cases in which that cannot be done. See [the design](../designs/replacing-a-result.md).

**Test.** `test_shares_and_readers_from_before_a_remake_fit_those_after_it_though_a_node_is_gone` in `tests/cluster/jobs/test_remake.py`.

**Cost.** A remake may run a plan that was made for up to twice the nodes, and for the room that their disks had then.
