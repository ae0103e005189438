# On Ray, a starved job was given up as hung

**How it showed.** Three busy processes shared a worker's CPU during one long task. After `--wait` the job failed, saying that no task had computed.

**Cause.** A worker counted as computing only if it used 15% of a CPU. Tasks run at low priority, so a single busy neighbour leaves them less.

**Fix.** The time that a thread waits for a CPU counts too, if it runs for 2 ms between sleeps. Threads that only poll or answer also wait on a crowded machine, but run far more briefly, so a hung job is still given up.

**Test.** `test_a_task_that_gets_little_of_a_crowded_cpu_is_told_from_one_that_polls`. The whole case was run by hand: the starved job commits, and a stuck one on the same CPU fails after the wait.

**Cost.** Four more calls to each worker in each `--wait`. A kernel without `/proc/PID/schedstat` behaves as before.
