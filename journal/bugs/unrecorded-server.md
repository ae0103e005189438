# A server outlived its supervisor with no record

**How it showed.** `test_a_corrupt_member_does_not_hold_up_a_cold_start` failed once under heavy load, as `up` found a port of a killed host still in use. That run left no evidence, so this cause comes from reading; it was then staged. With etcd as the stray, the next supervisor took its own failed starts for a broken disk, and removed the member.

**Cause.** A supervisor started a process and only then recorded its pid. If it was killed in between, nothing could find or stop that process.

**Fix.** A process waits at a gate until its record is written, and ends if its parent dies first. `up` also waits up to ten seconds for a port, since a child holds its parent's sockets between `fork` and `exec`.

**Test.** `test_a_server_does_not_outlive_a_supervisor_that_died_before_recording_it`, in `tests/cluster/host/test_supervision.py`.

**Cost.** One more `exec` for each server that starts. `up` takes ten seconds to refuse a port that is really taken.
