# The same answer was a conflict in a bucket

**Found by** an independent check of the clients and connectors.

**How it showed.** Without `--ray`, `knn` exited with 4 if it lost a race to the same command, or if it was to mend its damaged result with another `--memory`.

**Cause.** The job's key was a digest of the files' names and bytes, which depend on the memory. And a commit of that key during the search counted as a result that had been there from the start.

**Fix.** The key is a digest of the answer: the report's digests of lists and points, its options, and each kept value with its id. A run that finds that key committed has succeeded.

**What did not work.** The report alone would not do, since none of its digests covers kept values.

**Test.** `test_the_slower_of_two_equal_jobs_for_one_prefix_succeeds` and `test_a_job_with_more_memory_mends_its_result_in_a_bucket` in `tests/lake/test_unusual_requests.py`.

**Cost.** Kept values are turned into text once, which was not timed. A damaged result that `91b70f1` wrote to a bucket without `--ray` has the old key, and must be removed before the job is run again.
