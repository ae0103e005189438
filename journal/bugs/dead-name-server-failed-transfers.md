# A dead first name server failed every ingest and export

**Found by** an independent check of the fix for [a lost name](lost-name-stopped-the-cluster.md).

**How it showed.** Hosts went by names, and the first of two name servers was silent. `ingest` and `export` exited with 7, and called every node "silent for 4.0s".

**Cause.** The stores' client looked a name up within each connection. The resolver gives a dead server five seconds, and a peer may be silent for four. Nodes that opened new connections to each other had the same fault.

**Fix.** `crates/store/src/flight/resolver.rs` keeps each name's last answer for the whole process. A call waits up to 12 s for a name's first lookup before its own limits begin. Each later connection looks again, and dials the last answer if that takes over 250 ms or fails.

**What did not work.** We weighed giving the client numbers from Python. But a store also dials the sources of a copy, and a worker those of its inputs, and neither passes through Python.

**Test.** `test_ingest_and_export_outlast_a_dead_first_name_server` in `tests/cluster/host/test_name_servers.py`.

**Cost.** While the name service hangs, the first call to a name can outlast its timeout by 12 s, once in each process.
