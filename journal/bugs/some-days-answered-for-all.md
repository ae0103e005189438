# A job of some days answered a `run` for all

**Found by** testers of `ba6d3ef2`.

**How it showed.** After `run --since DAY`, the same id with no window exited with 0, "had already committed", and lacked the earlier days.

**Cause.** A request without days matched a job with any.

**Fix.** Days are compared like every other option, and the refusal names the job's. They are compared again if another client took the id
between the reading and the submission.

**Test.** `test_a_job_of_some_days_does_not_answer_for_all` in `tests/cluster/jobs/test_afresh.py`.

**Cost.** To follow or resume a job that had `--since` or `--until`, `run` needs the same days.
