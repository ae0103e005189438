# Queries that insisted on too little memory were cut into millions of parts

**How it showed.** 300 queries among 1,124 points in 3,000 dimensions, with `--memory 64MiB --insist`, were planned in 16,569,600 parts. The job had taken 4.5 GiB when it was stopped, after three minutes.

**Cause.** One thread's room for such wide vectors is more than the limit, so the tasks were left no memory. The queries were then cut into parts of one byte.

**Fix.** A part may always take 1 MiB.

**Test.** `test_queries_that_insist_on_too_little_memory_are_not_cut_into_more_parts_than_they_have_rows` in `tests/local/test_memory.py`.

**Cost.** None. Only tasks with under 4 MiB get other parts.
