# The direct exchange left no room for a lost host, so a job fell to one region

**Found by** a developer, in [the sweep of spoilt data](../measurements/forecast-sweep.md).

**How it showed.** A job with 7% of its values missing ran on one node of twelve. Three regions would have been forecast at 1.25, with room for a lost host.

**Cause.** A draft took the direct exchange whenever that stayed under 1.45, unless racks were named. With two or three regions a lost host repeats up to half of that. So the draft was rejected, though with sketches it had the room.

**Fix.** A draft takes sketches if only they have the room (`make` in `crates/plan/src/choose/planner.rs`). Of 48 plans for such data, with 3 to 9% missing and three limits, 11 had one region, and 4 still do.
Most of the sweep's jobs of one region stay so: [their forecasts have no such room](../measurements/limit-under-faults.md#the-fall-to-one-region).

**What did not work.** We let a plan of two to four regions do without the 0.1 that is kept for a lost region's helpers. Together with the drafts below, that gave regions to 4 more of 19 jobs.
But seed 1129 then got two, forecast at 1.25, and ended at 1.52, which a late loss would take to 2.28. One region keeps the limit through that. On such data the 0.1 also covers the forecast's error, so we took this out.
We also drafted each of two, three and four regions, since the room does not fall steadily there. That changed none of the 48 plans.

**Test.** `a_job_sends_sketches_sooner_than_fall_to_one_region` in `crates/plan/tests/planner.rs`.

**Cost.** None was measured. A job that had fewer regions with the direct exchange may now have more with sketches.
