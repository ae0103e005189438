# With `--regions`, optional copies had no limit

**How it showed.** On six nodes, an undisturbed job of 330,000 points with `--regions 2` was forecast at 0.85, and ended at 0.94, 3.24 or 4.73, as its timing fell. Another reached 7.54 in a partition.

**Cause.** `--regions` lets the plan pass the limit, and the schedule took that to mean that there was none. In the job of 3.24, helpers had 0.93 in copies of the indexes, and sent back 1.28 of lists.
The report of the job of 7.54 was not kept. In the simulation, one cut link takes such a job from 1.6 to between 5.1 and 6.0 in the same way.

**Fix.** The schedule's budget holds such a job to its limit as it does any other, with room for the loss of a host. The plan is as before, and so is its silence if it is over the limit.
A job with fixed regions and at most 1 MB of input is mostly headers, and still has no limit. The promise check's seeds are that small, so their thefts go on.

A review found two jobs that this slowed for nothing. One whose plan was itself over the limit would not leave a slow node, and in the simulation took 963 s in place of 97.
It may now spend what it takes to do without a slow or stuck node, as before. And a job with fixed regions and `--queries`, to which the limit does not apply, lost its helpers. It again has no limit.

**Test.** `test_thefts_keep_to_the_limit_though_the_regions_are_fixed` on a cluster. In the simulation, `a_job_of_fixed_regions_steals_only_as_far_as_its_limit_allows`
and `a_cut_link_costs_a_job_of_fixed_regions_no_more_than_making_one_again`.
For the two that were slowed, `fixed_regions_whose_plan_is_over_the_limit_do_not_wait_for_a_slow_node` and `the_limit_does_not_hold_back_the_queries_of_fixed_regions`.

The other tests in `tests/cluster/jobs/test_stealing.py` required thefts under the default limit of 2, and those took their jobs to between 2.3 and 4.6. So they demanded this overrun.
They now pass `--max-replication=100`. Their plan, workload, faults and assertions are as before. In a review, 16 to 19 stolen parts had ended before each crash in a stage, and before the hang.

**Cost.** Under the default limit, idle nodes no longer help a job of two or three fixed regions, and it may wait up to 20 s for a worker that has died or hangs.
If its plan is under the limit with no room to move a region, it also bears with a slow node, as any job does: in the simulation, two regions took 191 s in place of 26. A higher `--max-replication` buys the time back.

**Its overrun was silent, too.** Three such jobs that were planned under 2 ended at 2.10 to 2.73, after a cancellation or two lost hosts, and said nothing.
A job with fixed regions, over 1 MB of input and a plan under the limit now warns as any other does. Nothing but its messages and report changes.
The test is `fixed_regions_warn_of_an_overrun_even_if_their_plan_was_itself_over_the_limit`.
