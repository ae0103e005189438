# A job's readers passed over what they were asked

**Found by** an independent check of the readers.

**How it showed.** `batches(columns=...)` dropped unknown names. `verify JOB --k 4` passed a job with k = 3, and ignored `--queries`.

**Cause.** Arrow ignores unknown columns, and only the check of a folder read those options.

**Fix.** Each is refused, unless `--k` is the job's.

**Test.** `test_a_column_that_a_job_lacks_is_refused` and `test_a_job_is_not_verified_as_the_answer_to_another_question` in `tests/cluster/storage/test_readers_of_feeds.py`.

**Cost.** A program that passed such a name or option, to no effect, now fails.
