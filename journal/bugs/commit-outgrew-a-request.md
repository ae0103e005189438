# A commit outgrew a request to a stock etcd

**Found by** an independent check of many slices.

**How it showed.** A job over 2,800 batches with the longest names did all its work, and could not commit. With short names it took about 30,000.

**Cause.** The report, the pin and the manifest are written in one transaction, and each can grow with the batches. An orphan's label has the same records.

**Fix.** The client writes a value that does not fit in parts, ahead of its transaction. See [the design](../designs/many-batches.md).

**Test.** `tests/cluster/etcd/test_parts.py`.

**Cost.** Earlier releases take such a record for a damaged one. It is written only where the request would have been refused.
