# Tests that depended on the hour, the load or a random subnet

**Found by** the whole suite at a load of 400 (the hand-over), and by a developer who [looked for rare failures](../measurements/rare-failures.md). All three faults were in the tests.

## Midnight

**How it showed.** In a time zone whose midnight came 25 s after the start, `test_a_night_catches_up_on_what_failed_nights_left` failed.

**Cause.** The tests of the nightly script read the date many times, as does the script.

**Fix.** They read it once, and run the script in a time zone in which they began at noon.

## A slow node's state was blamed on a hand-over

**How it showed.** In `test_a_host_that_has_handed_over_is_not_missed_by_the_running_job`, `route 0` ran again 3 s after the host had left.

**Cause.** The failed run's faults were not kept, so this is inferred. Holding `finish` for up to 25 s repeated no task in 34 runs. With two clusters on two busy cores, one run of 16 showed the same:
a node that stayed was "too slow to wait for", and its regions were rebuilt, which needs the points that the absent host had routed. A host hands over only what the job still needs, so that is right. A reading of the hand-over found no race.

**Fix.** The test's own holds, and crowded cores, make nodes look slow and attempts late, and the schedule then rightly repeats tasks. The failpoint `job.judge_speed` switches those verdicts off,
so only a lost file can cause a repeat, and the test allows none after the host has left. For a while it was skipped after such a fault instead, which could have hidden a real miss.
The simulation's `notice_in_any_stage_of_any_kind_of_job_repeats_no_task` allows no repeat at all.

## Subnets

**Cause.** Each of the tests' Ray clusters drew one of 12,288 subnets, and two that ran at once could draw the same. This was not seen.

**Fix.** They take subnets in turn, as they do ports.

**Cost.** None.
