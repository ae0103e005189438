# A large cluster mended itself slowly

**Found by** testers of `ba6d3ef2`.

| How it showed | Cause | Fix |
|---|---|---|
| A node with an old disk stayed out for minutes. | For each lost copy it fetched the whole manifest, in one of three requests in a row. | It strikes the copy from the list that it has read already, with one request, four at a time. |
| During a repair, every node spent half a core on the catalog. | Each change to a list of copies had it decode all of them. | It decodes only those that changed. |
| After a power cut, 379 workers waited 80 s for Ray's head. | The head revoked the old workers' leases one by one before it opened. | It opens first, and revokes 32 at a time. |

One transaction that deletes the workers' keys would be quicker still. But the coordinator's seat is under its worker's lease, and would have stayed until that ended.

**Test.** `tests/cluster/repair/test_at_size.py`.

**What is left.** etcd still sends every change to every node, which compares its dictionaries once for each round of pings. That is linear in the lists, with no decoding.
