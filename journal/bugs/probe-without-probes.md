# A job in one process failed with "malformed block of Probes"

**How it showed.** `kestrel knn --k=10 --threads=16` on a million points in the plane exited with 8 under `--memory=512MiB`, every time. It ran with 256 MiB, and with 2 GiB.
Two million points in 16 dimensions failed from 384 MiB to 2 GiB. The range grows with the points and the threads. No answer was wrong.

**Cause.** Tasks that run together in one process are each told their share of the memory. By that share, `sample` expected enough segments to need a scan, and kept a probe sample.
`survey` runs alone, is told of all the memory, and found no scan needed. So it wrote no probes, and `probe`, which runs wherever there is a probe sample, missed them.
A cluster and Ray tell every task the same amount.

**Fix.** `survey` alone decides: without probes, `probe` does nothing. Telling `sample` of all the memory would also have done, but would change the sample, and so the plan, of jobs that ran well.

**Test.** `test_a_job_runs_that_fits_in_its_memory_but_not_in_one_threads_share`.
`crates/rounds/tests/protocol/shares.rs` has `sample` and `survey` disagree in either direction, and tells each stage after the plan of other memory and threads than the stage before.

**Cost.** Such a job holds one point in 32 until `probe`, to no purpose. Other jobs are as they were.
