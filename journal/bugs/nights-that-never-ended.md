# Nights failed on locks, on the user's etcd and under Airflow 3

**Found by** testers of ba6d3ef2.

**How it showed.** Behind a hung night, each later one waited two hours in silence and exited with 7. Without `flock`, it exited with 1. With `backups` on the user's etcd, it failed at its end and blamed a host. The Airflow example asked for the day that had just begun. No night named a day whose feed never came.

**Cause.** The lock was what kept lists safe, and the clock began only once it was held. The check of the etcd was in the command `backup` alone. Airflow 3 changed the meaning of `ds`.

**Fix.** The lock only saves work: a night warns and goes on without it, and its clock runs while it waits. `backups` is refused at the start. The example asks for the day before its interval's end. A day without a feed gets a warning.

**Test.** `test_a_night_goes_on_with_a_warning_where_there_are_no_locks` in `tests/local/test_night_files.py`, and the doubled nights, the deadline and the refusal of `backups` in `tests/cluster/night/test_own_lists.py`. The example was run on Airflow 3 by hand, since the tests do not install that.

**Cost.** Until a hung night is ended, each later one begins two hours late.
