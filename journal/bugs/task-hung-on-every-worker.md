# A task that hung on every worker gave no reason, and took hours to fail

**How it showed.** With a task held on every worker, while the workers still answered, a job ran for two minutes with no reason and no end. In the simulation it had neither after 5,000 s.

**Cause.** A job stood still only while nothing was running. Workers that do nothing are judged against the others, and if many seem so, that evidence is set aside.
What was left stops an attempt after ten minutes and at 50 times its allowance, which for a large task is many hours, and the job failed only after 16 of those.

**Fix.** The meters now also tell when a task last used its core or waited for a peer, whatever other workers do. If no running attempt has for `stall_seconds`, `jobs`, `status` and the metric `job_stalled` say so, and name a task and the nodes.
An attempt whose worker does nothing for ten minutes has hung. That time doubles with each hang of the task, and the third fails the job.

The first fix went by CPU time alone, and took less than 5% of a core for a hang. Tasks run at a low priority, so three busy processes on each core bring them below that. In the simulation, a job at 3% lost
all its work every time and failed, though it never stood still. The planner also counted as at rest, since it does not take a turn at the core. So a worker now also tells whether a task has read or written a file,
or looked for a cancellation, since the last reading; and one that uses over a third of a core is never at rest.

The job does not fail at `stall_seconds`, since the meters cannot tell a hang from a task that waits for a slow but moving disk. A job on the user's Ray keeps its own watch.

**Test.** `a_task_that_hangs_on_every_worker_is_named_and_fails_its_job`, `a_task_that_computes_for_far_longer_than_its_forecast_is_not_said_to_hang`,
`a_job_whose_machines_are_all_starved_of_cpu_is_not_said_to_hang`, `a_task_is_seen_to_advance_when_it_looks_for_a_cancellation_and_not_while_it_is_blocked`,
and `test_a_job_whose_tasks_hang_on_every_worker_says_so_and_goes_on_if_they_do`.

**Cost.** The end comes after 40 to 70 minutes, and a new coordinator counts the hangs anew. A task that spends 40 minutes in one wait for its disk, on every node that tries it, fails its job.
