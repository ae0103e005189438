# A part of a batch without ids counted twice

**Found by** testers of ba6d3ef2.

**How it showed.** 0.4 stored 800 rows without ids, and 799 were sent again with ids. Each then had its own twin as its nearest neighbour.

**Cause.** `ingest` compared only the digests of whole batches.

**Fix.** It reads the batches without ids, and refuses an input that shares a vector which each side has exactly once. `--with-equal-rows` overrules that, as it does for an adoption. A part in which every vector occurs several times still passes: it is the same bytes as a bot's next day.

**Test.** `test_nor_is_a_part_of_it_unless_the_sender_says_that_those_are_other_points` in `tests/cluster/storage/test_identity.py`.

**Cost.** While a dataset has batches without ids, each new ingest fetches them all. Other datasets pay one small read of etcd. See [the design](../designs/row-numbers.md).
