# Two feeds without ids that shared a small file were both taken, if they came at once

**Found by** an independent check, from reading. It was then staged with two clients that were held before their records.

**How it showed.** Each feed had five files of its own, and a smaller one that the other had too. Both were acknowledged, so that file's rows counted twice. One after the other, the second was refused.

**Cause.** Ingests at once shut each other out by keys, and only a batch's four largest parts and eight sampled rows have one. A transaction has no room for 256.

**Fix.** Before its last look at the catalog, an ingest without ids puts its record under `offers/`, on its lease. So of two at once, at least one sees the other, and compares it by the usual rule. If they overlap, it is recorded only if no batch has come since, and its record makes every other ingest look again. An offer never refuses anything, since its ingest may yet fail.

**What was not built.** If every such ingest demanded that no batch had come, one of 400 slices would win each round. A lock would make all wait for a client that is paused.

**Test.** `test_of_two_feeds_at_once_that_share_only_their_smallest_file_one_is_refused`, and the test after it, in `tests/cluster/catalog/test_admission.py`.

**Cost.** One more write to etcd, of up to 6 KB, for each ingest without ids, and each reads the others' offers. An adoption and a client of `91b70f1` make no offer, so an ingest in the very moment before their record meets them only on the keys.

**Since then,** a cluster [refuses rows without a declared identity](../designs/declared-identity.md), and that rule has replaced the tests named here.
