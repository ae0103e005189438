# A job that found every disk full exited with 8

**Found by** an independent check of the operator's tools.

**How it showed.** The message named the full disk, but the code was not the 9 of a full disk. The manual also had no way out once etcd's own disks were full.

**Cause.** The manual gave 8 for a job that failed, and 9 for a full disk, and did not say which holds for both.

**Fix.** It now says 8, as `91b70f1` behaves and tests. It also says how to give etcd room.

**What did not work.** The client was made to exit with 9, by the words of the job's error. That failed `test_a_job_that_cannot_go_on_says_why_and_can_be_retried`, and would have broken every script that retries a failed job on 8. It was undone.

**Test.** That one.

**Cost.** None, since no code changed.
