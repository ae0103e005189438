# Enough losses in one job take it over its limit on replication

**How it showed.** On six hosts, jobs that met two faults ended at 2.18 to 2.91, and jobs that were cancelled and run again at 2.18 to 3.17.

**Cause.** Much of that was avoidable, and is mended: see [half-dead nodes](half-dead-node-cost-three-losses.md), [recoveries](recovery-spent-the-next-reserve.md) and
[retries](retry-ignored-what-was-spent.md). What is left is arithmetic. A host that loses its disk loses what it had fetched and written, and that must cross the network again.

- A job of 1.6 that loses one of six hosts at its end comes to 1.6 × 7/6 = 1.87, and with a second to at least 2.13. No plan helps for long: moving each point once costs 0.7 or more, and every loss adds its share of that.
- In the test, four of six hosts lose power in `complete`. Sending their points again alone adds 0.57 to 1.61. The job ends at 3.41 with no optional copy, since both copies of some files that were not yet synced are gone too,
  and every region must be indexed again for them.
- A run that is cancelled gives up its files, so that its disk space comes back. One that was cancelled late has spent, say, 1.4, and the least that any plan costs is 0.7 or more.

**Fix.** None is possible for the losses. The job could fail instead, but its retry would cost more. A retry could go on from the files of the cancelled run only if `cancel` and a failure freed no disk. That was not tried.
It would also have a retry trust files from a folder that is already dead, and from a run that may have failed because of them. An overrun costs bytes, and a mistake there could cost a row.

A second loss can cost somewhat more than its share. A redo stores only the outputs that are missed at the time, so the first lost region may read its points once more to make what the second one needs.

On six hosts with two faults at a time, 2 of 61 jobs ended over 2 before those fixes, and none of 39 after them, with the same seed. One job of the first report, at 2.41 with one task redone, was not reproduced, and its report was not kept.

**Test.** `several_lost_hosts_leave_a_job_under_its_limit`, in the schedule's simulation, is expected to fail. It first checks that no state was copied.
