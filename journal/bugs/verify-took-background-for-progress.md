# `verify` took a stuck worker's other threads for progress, and never ended

**How it showed.** `test_verify_ends_when_every_worker_is_stuck` timed out in a full run, and then alone too. It had passed in earlier runs.

**Cause.** `verify` gives up once no worker computes, and it took a twentieth of a core for computing. But it measured the whole process. The test's stuck workers used 6 to 12% of a core,
mostly in threads that waited at the failpoint. A worker that runs a job's tasks meanwhile uses far more, so with stuck reads `verify` waited for as long as there were jobs.

**Fix.** It reads the CPU clock of the one thread that does the verifying, and a five-hundredth of a core counts. The test is unchanged.

That uncovered a second fault. A stuck share is offered to another worker only once it is late, which after long passes can be much later than `stall_seconds`.
`verify` could then give up while other workers were idle. It now first offers the share to one of them.

Whoever reviewed that found a third: a share whose reads were all slow used no CPU, and so passed for stuck. A read that ends now counts as progress.

**Test.** `test_reads_that_are_slow_but_end_are_not_taken_for_stuck`, `test_stuck_verifications_end_although_their_workers_compute_for_jobs` and `test_verify_tries_another_worker_before_it_gives_up_on_a_share_that_is_not_yet_late`, in `tests/cluster/verify/test_verify_faults.py`.

**Cost.** If every worker is stuck, giving up may take two more periods of `stall_seconds`. Workers have one more method, `call_meters`.
