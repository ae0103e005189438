# A cold start waits for a retired host (open)

**How it showed.** One of the first five hosts was drained and switched off. After the next power cut the three members waited for it, until a person stepped in.

**Cause.** Members that have been off must hear from every control host, since a restore may have replaced their catalog meanwhile.

**Not fixed.** `test_the_model_finds_that_four_hosts_of_five_are_not_enough` shows that going on without one spare can give two catalogs. A drained host can still take part in a restore, and nothing that it
is told survives the loss of its disk. A safe fix needs a way to take a host out of the first five for good. Until then the cluster waits, which loses nothing, and `status` says what to do.

**Test.** `test_a_cold_start_does_not_wait_for_a_spare_host_that_was_retired`, in `tests/cluster/test_half_alive.py`, is expected to fail.
