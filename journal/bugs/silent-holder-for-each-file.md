# The check for repeats waited for a silent host once for each of its files

**How it showed.** The check paused one host of six just before `run`. With `--on-repeat first`, or with keys, a job on 180 batches stayed `queued` for over 80 s, long after `status` called the host down.

**Cause.** A store client remembers which nodes have failed it. The scan used a new client, and the folders ordered each file's holders by their own, which so never learned. Each file cost the 4 s limit on silence.
The same mistake was in three more places. Stand-ins were offered to the silent node each time. `verify --here`, and an ingest that checks earlier batches' times, made a client for each batch.
And readers forgot a failure after 10 s, so that with three silent nodes, one who reads files in turn had always forgotten the next.

**Fix.** Each of those readers has one client. Holders are ordered by their last failure, however old (`likeliest_first`), until they answer again. A stand-in goes to a node that has failed only if the others do not suffice.
That job now takes 9 s, with the host paused or behind a firewall, against 4 to 6 s without the fault. `export` and `outliers` already had one client, and gain the longer memory.

Looking the members up again after each failure was not chosen: it does nothing for a host that keeps its lease, and makes a read that succeeded depend on etcd.

**Test.** `tests/cluster/storage/test_silent_holder.py` counts the calls to a paused node. The ingest's check of times has no test of its own.

**Cost.** A reader leaves a node that has recovered for last, until a scan or the failure of another holder takes it there. Each scan may still wait once for a silent node.
