# A job that failed behind twenty later ones raised no alert

**Found by** a tester of `ba6d3ef2`.

**How it showed.** In a backfill, an early job failed. Its series vanished from `/metrics/cluster` at that moment.

**Cause.** The page had the active jobs, and the twenty that had first been submitted last.

**Fix.** It has the latest twenty in each state, by their last submission.

**Test.** `test_later_commits_do_not_hide_a_failure_from_the_metrics` in `tests/cluster/jobs/test_odd_moments.py`.

**Cost.** A failed job keeps its alert until it is run again, deleted or expired.
