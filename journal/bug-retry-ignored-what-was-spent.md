# A retry was planned, and bought time, as if nothing had been spent

**How it showed.** A job had spent 0.83 when it was cancelled. Its retry chose the same plan, with no warning, and ended at 2.18. Others, already over the limit, spent the allowance on helpers too.

**Cause.** Earlier runs counted in the report and in the budget, but the planner was not told of them. And a limit that was out of reach gave the allowance, whatever the reason.

**Fix.** The spec has `earlier_bytes`. The planner keeps to what is left of the limit if any plan can. If none can, it chooses the usual plan and warns before any data moves. A retry makes no optional copy beyond the limit.

**Test.** `a_retry_keeps_to_what_is_left_of_the_limit_or_says_that_it_cannot` and `a_retry_that_must_pass_its_limit_buys_no_time`.

**Cost.** A retry may get fewer regions, down to one, and so take several times as long. It may also plan twice. Where time matters more, `kestrel delete` the job and run it anew, on the batches that there are then.
