# Coordinators that only made lost work good counted towards a job's failure

**How it showed.** By reading. Sixteen coordinators that were lost during one long recovery would have failed the job, though each got on with it.

**Cause.** Progress was the count of tasks that had ever run, which a redo does not raise.

**Fix.** The history also has the tasks that are left. A turn that ends with fewer than the last one does not count. It does not clear the count either, so a job that loses the same work again and again still ends.
Sixteen refused commits in a row still fail a job, since nothing else would end it, but the error now says so and does not blame memory.

**Test.** `test_turns_that_only_make_lost_work_good_do_not_count_against_a_job`.

**Cost.** A job that cannot succeed may take more turns to fail.
