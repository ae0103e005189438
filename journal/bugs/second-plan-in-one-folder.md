# A job went on beside the files of another plan

**How it showed.** By reading, and then in the simulation. If the plan's receipt is lost, round 0 runs again. If it then made other bytes, as under a release with another planner or on faulty memory,
the job went on in the same folder. No wrong result was seen on a cluster.

**Cause.** The coordinator passed over the first plan's receipts, but they stayed in the stores, where its successor would take them for those of the second. Workers also cache the plan by its name, which is the same.

**Fix.** A job fails with one line if its plan differs from the one that its history names, or from a copy that a store still holds. Its retry has a new folder.

That left nothing to compare if the receipt and every copy were lost before the history was published. Some workers could then route by the plan in their cache and others by the new one, which can give wrong rows.
So every assignment and receipt now carries the plan's checksum. A coordinator fails the job on a receipt of another plan, and a worker refuses a second plan in one folder.
A file of the first plan that has no receipt is never read, since only a receipt or a matching checksum makes a node a holder, and a store never replaces a file with other bytes.

One fault does not make a plan differ. The spec, with the nodes, their memory and the bytes that were spent, is recorded when the job begins, and the planner is not given the measured pace.
A retry has a new folder and no history. Tests hold the plan to the same bytes for any number of threads and any kernel.

**Test.** `a_job_does_not_go_on_beside_the_files_of_another_plan`, `the_receipts_of_later_tasks_tell_another_plan_if_nothing_else_is_left_of_the_first`
and `a_worker_that_has_cached_one_plan_runs_no_task_of_another_in_the_same_folder`.

**Cost.** Such a job must be run again. Assignments and receipts have one more field, which older ones may lack. A worker keeps about 100 bytes for each job that it has served.
