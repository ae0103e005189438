# A coordinator with two dead links failed every job

**Found by** an independent check of partitions.

**How it showed.** Of eight hosts, the coordinator's lost its route to the two holders of one shard. Each job failed after a minute, and advised dropping the batch. `status` showed nothing amiss.

**Cause.** Its own pings alone decided which nodes a job could use. It made way only if it missed most nodes.

**Fix.** The coordinator publishes, under its lease, the members that it has missed for 6 s. Each other control host pings those, and unseats it after eight looks in a row at which it misses fewer members itself.
A host that misses one of them too holds back in the election. The message no longer advises a drop: `kestrel status` says when a file is lost.

**What did not work.** Two simpler rules were weighed. If a stalled coordinator always made way, the seat would go round for as long as the holders are at fault, and 16 coordinators fail a job. Without the holding back, two hosts behind one bad switch would pass the seat between them. An independent check showed just that with two nodes on each host, since at first only a host's first node looked.

**Test.** `tests/cluster/jobs/test_half_connected.py`.

**Cost.** About ten seconds pass before the change. If every control host is cut off from both holders of some file, the job still fails.
