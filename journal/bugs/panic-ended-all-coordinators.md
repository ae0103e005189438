# A panic in a job's progress left the cluster with no coordinator

**How it showed.** A new coordinator inherited two receipts of one task with different checksums. The job stayed running, and no job ran again even after it was cancelled.

**Cause.** The schedule rightly failed the job in its first step, and so never sized the table of the nodes' speeds, which `progress` then indexed. Only `step` was guarded against panics, and PyO3's panic is no `Exception`, so it ended the thread of each coordinator in turn.

**Fix.** A node that has not been reviewed has a default speed. A panic in making a schedule, in its progress or in its report is an error that fails the job, as it was in `step`.

**Test.** `a_contradiction_that_a_coordinator_inherits_fails_the_job_in_its_first_step`.
