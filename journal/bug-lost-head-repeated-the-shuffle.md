# Losing the host of Ray's head repeated the whole shuffle

**How it showed.** On six hosts, a job that ends at 1.44 when calm lost one host during `home`. It ended at 1.59 if that was any other host, and at 2.18 if it was the host of Ray's head.
In `match`, the head's host cost 1.74. The rows were exact, and the job warned.

**Cause.** A new head is a new, empty Ray, so every raylet ends, and every worker with it. All attempts in flight, on all hosts, are lost with what they had fetched.
The plan keeps room for one host's share, and this cost does not shrink with more hosts.

**Fix.** None yet. It is a known issue.

**Test.** `test_losing_the_host_of_the_head_leaves_a_job_under_its_limit` in `tests/jobs/test_head_loss.py` is expected to fail.
