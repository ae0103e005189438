# A job ended over its limit on replication without a word

**How it showed.** A job that lost a node ended at 2.11 with no message and no mark in its report. One that ended at 3.20 said nothing under `--quiet`.

**Cause.** Only a projection was compared with the limit, with a wide margin, and never the final figure. The message was a note, which `--quiet` hides.

**Fix.** A report whose figure is over the limit has a `warning`, which `run` and `knn` print even when quiet, and which the Python API raises as a warning. A cluster also sets `limit_out_of_reach_at`. The job still commits. As in the plan, a job that exchanges under a megabyte is not warned, since it is mostly headers.

**Test.** `an_overrun_that_shows_only_at_the_end_is_in_the_report` and `test_cancelled_runs_count_and_an_overrun_is_told_even_when_quiet`.
