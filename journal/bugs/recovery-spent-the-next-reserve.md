# Helpers spent the room that the next loss needed, and each coordinator renewed the allowance

**How it showed.** In a simulation of six hosts with a limit of 2.3, one lost host took a job from 1.61 to 2.15, where it had to cost 0.23. A second fault then passed the limit.
A job whose limit was out of reach, and that lost nine coordinators, ended at 2.55 where its allowance ends at about 1.95.

**Cause.** The copies that speed up a recovery could use all the room under the limit. The allowance of 0.35 was counted from what had been spent when a coordinator found the limit out of reach, and each found that anew.

**Fix.** Those copies leave what the loss of another host would cost. The end of the allowance is in the job's history. A job that is over its limit only through faults or earlier runs may use the allowance to get round a slow or stuck node, and not for helpers.

**Test.** `the_helpers_of_a_recovery_leave_room_for_the_next_loss` and `the_allowance_of_a_job_that_must_pass_its_limit_is_not_renewed_for_each_coordinator`.

**Cost.** On few hosts a recovery gets fewer helpers: that job takes about 37 s after a loss, where it took 33 s. With 80 hosts the room that is kept back is about 0.02.
