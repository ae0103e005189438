# One stuck disk hung ingest, export, verify and repair

**How it showed.** One write, read or `fsync` that never returned left those commands silent for good, though every file had another copy and
other nodes had room. `status` showed nothing.

**Cause.** A call to a store ended only on silence, and a node answers pings without touching its disk.

**Fix.** Only the node can tell its own slow disk from a stuck one, so the limit is kept there, and the wire is unchanged. Every call on the disk that moves little, such as
one batch or one sync, is a *step* (`crates/store/src/watch.rs`). Work of any length is waited for while its steps end. Once one is `disk_stall_seconds` old, the
requests that wait for the disk fail, their callers go to another node, and the node [stops counting](dead-disk-counted.md) until the step ends.
A worker's own reads for `verify` have the same limit.

- A write may queue behind those of other processes. While the kernel's counters show that the device completes writes, it gets three times as long, and a sync more for its size.
- Time is counted in short looks, so a process that was paused does not blame its disk.
- Reads, writes, syncs and relays have threads of their own. Stuck writes leave a node able to read, and a neighbour's stuck disk does not stop it.

**Test.** `test_every_call_ends_on_a_stuck_disk_and_succeeds_once_it_moves` and `test_a_disk_that_is_slow_but_moving_is_waited_for_beyond_the_limit` in `tests/test_store.py`;
`test_an_ingest_goes_round_a_stuck_disk_which_stops_counting_until_it_moves` and `test_export_and_verify_go_round_a_read_that_never_returns` in `tests/cluster/repair/test_failing_disks.py`.

**Cost.** A command that meets a stuck disk waits 30 s, or if other writes to that device go on, 90 s and more for a large sync. A disk that really needs longer for one step is taken for
failed until that step ends: raise the setting. A store may have 56 threads on its disk, where it had 24.
