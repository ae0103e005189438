# The report of a job that had scouts crashed, and failed the night

**Found by** the benchmark of the nightly script, on 30 hosts with 30 million points.

**How it showed.** `kestrel report` exited with 1 and `KeyError('lighten')`, in three runs of three, on 91b70f1 as on the mended code. The cards were listed by then, but the script made no page and no backup.

**Cause.** The timeline took its colours from the stages of the rounds. The optional stages, by which nodes help a region, belong to none. No test made a page of a job that large.

**Fix.** Every stage that ran has a colour. Those of no round are grey.

**Test.** `test_a_job_that_had_scouts_gets_its_page` in `tests/local/test_report.py`.

**Cost.** None.
