# A job went on beside the files of another plan

**How it showed.** By reading, and then in the simulation. If the plan's receipt is lost, round 0 runs again. If it then made other bytes, as under a release with another planner or on faulty memory,
the job went on in the same folder. No wrong result was seen on a cluster.

**Cause.** The coordinator passed over the first plan's receipts, but they stayed in the stores, where its successor would take them for those of the second. Workers also cache the plan by its name, which is the same.

**Fix.** A job fails with one line if its plan differs from the one that its history names, or from a copy that a store still holds. Its retry has a new folder.
Nothing can be compared if the receipt and every copy of the plan are lost before the history has been published. That case still rests on round 0 being deterministic.

**Test.** `a_job_does_not_go_on_beside_the_files_of_another_plan`.

**Cost.** Such a job must be run again.
