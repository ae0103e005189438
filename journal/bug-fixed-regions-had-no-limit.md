# With `--regions`, optional copies had no limit

**How it showed.** On six nodes, an undisturbed job of 330,000 points with `--regions 2` was forecast at 0.85, and ended at 0.94, 3.24 or 4.73, as its timing fell. Another reached 7.54 in a partition.

**Cause.** `--regions` lets the plan pass the limit, and the schedule took that to mean that there was none. In the job of 3.24, helpers had 0.93 in copies of the indexes, and sent back 1.28 of lists.
The report of the job of 7.54 was not kept. In the simulation, one cut link takes such a job from 1.6 to between 5.1 and 6.0 in the same way.

**Fix.** The schedule's budget holds such a job to its limit as it does any other, with room for the loss of a host. The plan is as before, and so is its silence if it is over the limit.
A job with fixed regions and at most 1 MB of input is mostly headers, and still has no limit. The promise check's seeds are that small, so their thefts go on.

**Test.** `test_thefts_keep_to_the_limit_though_the_regions_are_fixed` on a cluster. In the simulation, `a_job_of_fixed_regions_steals_only_as_far_as_its_limit_allows`
and `a_cut_link_costs_a_job_of_fixed_regions_no_more_than_making_both_again`.

The other tests in `tests/jobs/test_stealing.py` required thefts under the default limit of 2, and those took their jobs to between 2.3 and 4.6. So they demanded this overrun.
They now pass `--max-replication=100`. Their plan, workload, faults and assertions are as before. In a review, 16 to 19 stolen parts had ended before each crash in a stage, and before the hang.

**Cost.** Under the default limit, idle nodes no longer help a job of two or three fixed regions, and it may wait up to 20 s for a worker that has died. A higher `--max-replication` buys the time back.
