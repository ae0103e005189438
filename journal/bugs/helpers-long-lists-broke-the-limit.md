# With long lists, a theft took an undisturbed job over its limit

**How it showed.** In the schedule's simulation, with two regions on six nodes and k = 400, jobs that met no fault ended at 6.29 under a limit of 4.5, and at 6.79 under 6.
It was found by reading. Twelve real jobs on six nodes, with k up to 200, did not show it, since none of them stole.

**Cause.** What a helper's parts write must be copied back to the region's owner, so the schedule keeps room for it. Until a part of the stage has ended, its size is a guess,
and that was the size of the part's points. That fits k = 20 in 24 dimensions. But the file holds lists, of 4 bytes for each neighbour: with k = 100 in 10 dimensions, it is eight times the points.
The first part to end corrected the guess, and the helpers were let go, but what they had begun by then was still copied.

**Fix.** The guess is at least 5 bytes for each neighbour of each point (`Job::expected_bytes`). For `search` that is a bound if k is 4 or more, on a region of the mean size.
For `match` it is still a guess: the most that was measured is 4.7.

**Test.** `the_long_lists_that_a_helper_will_send_back_count_before_any_is_written`, in the simulation.

**Cost.** Where `5 × k` exceeds `8 + 4 × dim`, a job with little room steals later, or not at all. At k = 20 in 24 dimensions nothing changes.
