# An absent Ray head outlasted `--wait`

**How it showed.** A mistyped address took 821 s to fail.

**Cause.** `ray.init` retries on its own schedule.

**Fix.** The driver first waits, for `--wait` at most, until a gRPC server answers at the address (`ray/head.py`).

**Test.** `test_an_absent_head_is_given_up_after_the_wait`.
