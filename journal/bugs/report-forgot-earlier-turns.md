# The reported replication left out what earlier coordinators and runs had spent

**How it showed.** A job reported 1.61 when undisturbed, 1.61 after its coordinator died with 0.67 written, and 1.61 after a cancellation in round four and a whole second run.

**Cause.** A new coordinator counted only the receipts that it found. Attempts that were in flight, or whose receipts were lost, had none, and a retry began from nothing.

**Fix.** The job's `History` has the attempts that each stage has begun, and the bytes of copies. An attempt for which no receipt is found is charged as the mean success of its stage. A retry's record carries what the earlier runs spent, as `earlier_runs`.

That made a real cost visible: a new coordinator cancelled every attempt in flight, so one that took over during `home` had the whole shuffle fetched twice. Workers now hand their running attempts over, and the new coordinator collects their receipts.

The history is published only twice a second, so it first missed the attempts that began just before a coordinator died, and died with it. Each attempt now leaves a mark in the stores as it begins (`test_attempts_count_that_the_coordinator_had_no_time_to_publish`).

**Test.** On Ray, `test_columns_stay_with_their_rows_when_every_worker_is_lost`. On a cluster, `test_attempts_that_die_with_the_coordinator_are_counted`, `test_cancelled_runs_count_and_an_overrun_is_told_even_when_quiet`, `what_a_lost_host_had_spent_still_counts_under_the_next_coordinator` and `a_coordinator_that_is_lost_in_any_stage_costs_no_bytes`.

**Cost.** Each attempt after round 0 writes one more empty file on two nodes. One that began in a coordinator's last half second is missed only if neither of those can be found. A retried job may well end over its limit, and says why. Workers have two new calls; those of an older release are cancelled as before.
