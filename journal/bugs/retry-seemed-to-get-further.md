# A retry that had finished nothing could seem to have got further

**Found by** one failure of a test in CI, and a reader of that test.

**How it showed.** The folder of a job that had failed twice in the same place stayed on the disks.

**Cause.** Not proved, since some 180 further runs did not repeat it. Two things can do it. The first run's count of tasks came from its last *published* progress, which can lag. And the test failed the job at `balance`, for which the searches do not wait, so a retry can rightly get further.

**Fix.** The count is stored with the failure. The test fails the retried job at `plan`, beside which nothing runs, and asks the catalog before it waits for the disks. An independent reader found it as strict.

**What did not work.** Slowing one search or all of them, by 60 ms to 5 s, never left one unfinished at the failure. Nor did the two tests that precede it make a difference.

**Test.** `test_a_job_that_failed_goes_on_unless_its_retry_got_no_further` in `tests/cluster/jobs/test_resume.py`, which now sets the published count back.
