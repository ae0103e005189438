# A stuck task on Ray outlasted `--wait`

**How it showed.** A task that hung on the only worker held the job for ten minutes and more.

**Cause.** The worker answered pings, and time without progress did not count while a task was in flight.

**Fix.** The driver counts the time in which no task finishes and no worker computes, and exits with 7 after `--wait` of it
(`ray/stalls.py`).

**Test.** `test_a_stuck_task_is_given_up_after_the_wait`.

**Cost.** A job in which every running task only waits for a slow store for longer than `--wait` now fails, and needs a longer one.
