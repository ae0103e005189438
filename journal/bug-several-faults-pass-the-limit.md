# Several faults in one job can take it over its limit on replication

**How it showed.** On six hosts, a worker was paused in `home` while another host's disk was stuck. A job that was forecast at 1.14 ended at 2.41, and said so.
Another ended at 2.18, of which 0.83 had been spent before it was cancelled and run again.

**Cause.** The plan and the schedule keep [room for one host](bug-too-little-room-for-a-host.md). What a second one had fetched or written must cross the network again all the same.

**Fix.** None. Every loss costs bytes and the limit is fixed, so enough losses pass it under any plan. The job could fail instead, but its retry would cost more. Whether that one job
had to spend as much as it did, with one task redone, was not looked into.

**Test.** `several_lost_hosts_leave_a_job_under_its_limit`, in the schedule's simulation, is expected to fail.
