# A retry was planned, and bought time, as if nothing had been spent

**How it showed.** A job had spent 0.83 when it was cancelled. Its retry chose the same plan, with no warning, and ended at 2.18. Others, already over the limit, spent the allowance on helpers too.

**Cause.** Earlier runs counted in the report and in the budget, but the planner was not told of them. And a limit that was out of reach gave the allowance, whatever the reason.

**Fix.** The spec has `earlier_bytes`. The planner keeps to what is left of the limit if any plan can that is forecast to take at most three times as long as the usual one, or two minutes longer. If none can, it chooses the usual plan and warns before any data moves. A retry makes no optional copy beyond the limit.

The first fix had no bound on the time. For 1.2 billion points on 400 large nodes, a retry with 0.6 left got 2 regions and was forecast to take 9.5 times as long, with 78 of 80 hosts idle.

**Test.** `a_large_retry_keeps_to_its_limit_only_if_that_does_not_take_many_times_as_long`, `a_retry_keeps_to_what_is_left_of_the_limit_or_says_that_it_cannot` and `a_retry_that_must_pass_its_limit_buys_no_time`.

**Cost.** A retry may get fewer regions, and so take up to three times as long. It plans twice. One that must pass the limit gets no helpers: in the simulation, a job with a region of 6 or 30 times its forecast then took 1.2 to 1.8 times as long as a first run.
Where time matters more, `kestrel delete` the job and run it anew, on the batches that there are then.
