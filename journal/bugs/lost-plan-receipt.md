# A job began again from round 0 if the plan's receipt was lost

**How it showed.** Two nodes died one after the other, the second the coordinator in round three. Every `home` task ran again, though its files were all there.

**Cause.** A receipt has two copies and is not repaired. Without the plan's, a new coordinator had no stages after round 0, and dropped all their receipts.

**Fix.** Those receipts wait until round 0 has made the plan again. They are then taken in, provided that the job's history names a plan with the same checksum, or a store still held one, which shows that their tasks read this one.

**Test.** `a_new_coordinator_that_lacks_the_receipt_of_the_plan_repeats_only_round_zero`, and `a_new_coordinator_that_lacks_the_plan_too_repeats_only_round_zero` for the loss of every copy of the plan as well.

**Cost.** Round 0 still runs again.
