# A job that began during a cold start was sized for the control hosts alone

**Found by** a tester of `ba6d3ef2`.

**How it showed.** Five of sixteen hosts were up when `run` came. The job was planned for those five, and refused for their disks, although the rest joined five seconds later.

**Cause.** The wait for workers compared them only with the nodes that had already joined.

**Fix.** Where a cluster has other hosts than the control hosts, it counts all nodes that are not drained. While most have not joined, it waits until none has for 20 s.

**Test.** `test_a_job_is_not_sized_for_the_first_hosts_to_start` in `tests/cluster/jobs/test_odd_moments.py`.

**Cost.** While over half of such a cluster stays down, each job begins 20 s late.
