# SIGTERM gave a Ray driver exit 15 and a native stack

**How it showed.** `kestrel knn --ray` ended with 15 where one process ends with 130 and one line. After the job had left Ray, the signal
killed it outright.

**Cause.** `ray.init` and `ray.shutdown` each replace the handler.

**Fix.** The driver puts its caller's handler back after both.

**Test.** `test_a_driver_that_is_told_to_stop_says_so_and_leaves_nothing`.
