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

**Fix.** The test prints the faults, and is looser in two ways. If tasks are repeated, but only after such a fault, it is skipped once its other checks have passed: the run cannot tell whose files were missed.
And a task that ended after the host left may have a second attempt, if that was cancelled. Six of those 16 runs began one while the first one's receipt was on its way, though all before the host left.
A first version passed after any such fault, and ignored later tasks altogether; a second reader found that too weak. With the nodes' `index` files deleted after the hand-over, the test still fails.
The simulation's `notice_in_any_stage_of_any_kind_of_job_repeats_no_task` allows no repeat at all.

## Subnets

**Cause.** Each of the tests' Ray clusters drew one of 12,288 subnets, and two that ran at once could draw the same. This was not seen.

**Fix.** They take subnets in turn, as they do ports.

**Cost.** None.
