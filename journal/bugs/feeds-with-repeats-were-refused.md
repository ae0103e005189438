# `verify` and `score` refused the feeds of a job that left out repeats

**Found by** an independent check of the nightly script.

**How it showed.** `verify FEED... EXPORT` exited with 12 for a right result, and `score --points` with 3. `run` did not say that it had left rows out.

**Cause.** Both compared the count of rows first, and only the check of a job knew of repeats.

**Fix.** Both find the repeats among the feeds themselves. The report gives only a digest of each batch, from which they learn which feed is older. `run` warns with the count.

**What did not work.** Opening all the feeds as one input: it refuses a repeated key. Taking the report's list would have left the job's choice unchecked.

**Test.** That of every reader, and `test_verify_rejects_an_export_that_kept_the_newer_row`, in `tests/cluster/jobs/test_many_repeats.py`.

**Cost.** The feeds are read once more. An earlier release's report has no digests, so its feeds must be given oldest first.
