# An older client broke a newer cluster

**Found by** testers of `ba6d3ef2`.

**How it showed.** A client of 0.4 added a batch without a model and rewrote the dataset's summary, so a second model got in. On the user's etcd its batch counted as the oldest.
And a restore on a host of 0.4 ran beside members of 0.5, so two catalogs acknowledged.

**Cause.** Releases were meant to run beside each other, and nothing but a joining node read the catalog's format.

**Fix.** [One format runs at a time](../designs/one-format-at-a-time.md). The catalog has format 3, and its migration drops the cached summaries.

**Test.** `tests/cluster/catalog/test_one_format.py`. The stored clusters of five earlier releases migrate.

**Cost.** An upgrade stops the whole cluster, and every client must be upgraded with it.
