# A nearly full disk under the coordinator got every job refused

**How it showed.** With 3 MiB free on one node and 44 GiB on the others, a job and its retry were both refused for want of disk.

**Cause.** The coordinator's own free space stood for that of every node.

**Fix.** The coordinator asks one store of each host, and takes the median. If most do not answer within two seconds, the plan has no limit on disk. The schedule goes round a disk that fills.

**Test.** `test_a_small_disk_under_the_coordinator_gets_no_job_refused`.

**Cost.** A job starts one round of calls later, or two seconds later while a disk is stuck.
