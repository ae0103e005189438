# A job that could not succeed was handed from coordinator to coordinator for ever

**How it showed.** A task that ran out of memory killed 48 workers and 27 coordinators, and the next job stayed queued. While the stores could not reach each other, 15 coordinators came and went in two minutes, and `run` never returned.

**Cause.** Failures and idle time were counted in the coordinator's memory, and the coordinator is a thread of a worker that also runs tasks. Each successor started from zero.

**Fix.** The schedule publishes a `History` with the job's progress, and its successor starts from that. A coordinator that dies cannot count its own failure, so the successor does, in the transaction by which it takes the job: `barren_turns` in the record counts the coordinators in a row that were lost with no task done. Each counts as a crash of every task, and 16 fail the job. One task done clears the count.

**Test.** `test_a_task_that_kills_every_worker_fails_its_job_and_the_next_job_runs` and `a_job_that_stands_still_fails_though_no_coordinator_lasts_for_the_time_allowed`. `test_a_job_that_gets_on_between_twenty_coordinators_commits` holds the other side.

**What the fix first broke.** One lasting fault and five or more lost coordinators failed 13 of 400 simulated jobs, in two ways. Each coordinator needs a few failed attempts to find a cut link or a full disk anew, and those added up to 16; now only attempts that were lost with their worker or node are handed on (`a_job_fails_if_each_coordinator_loses_every_node_before_a_task_can_end`). And where the limit on replication had no room, each coordinator began the 20 s of waiting for a dead worker from zero, while the time without progress went on; now that time ends the wait too. The tests are `the_failures_by_which_each_coordinator_finds_a_cut_link_do_not_add_up` and `work_leaves_a_dead_worker_though_no_coordinator_lasts_as_long_as_the_wait_for_it`.

**Cost.** A job's record and its progress have new fields, which older releases pass over. The progress grows by about 2 kB.
