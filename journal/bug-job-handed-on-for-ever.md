# A job that could not succeed was handed from coordinator to coordinator for ever

**How it showed.** A task that ran out of memory killed 48 workers and 27 coordinators, and the next job stayed queued. While the stores could not reach each other, 15 coordinators came and went in two minutes, and `run` never returned.

**Cause.** Failures and idle time were counted in the coordinator's memory, and the coordinator is a thread of a worker that also runs tasks. Each successor started from zero.

**Fix.** The schedule publishes a `History` with the job's progress, and its successor starts from that. A coordinator that dies cannot count its own failure, so the successor does, in the transaction by which it takes the job: `barren_turns` in the record counts the coordinators in a row that were lost with no task done. Each counts as a failure of every task, and 16 fail the job. One task done clears the count.

**Test.** `test_a_task_that_kills_every_worker_fails_its_job_and_the_next_job_runs` and `a_job_that_stands_still_fails_though_no_coordinator_lasts_for_the_time_allowed`. `test_a_job_that_gets_on_between_twenty_coordinators_commits` holds the other side.

**Cost.** A job's record and its progress have new fields, which older releases pass over. The progress grows by about 2 kB.
