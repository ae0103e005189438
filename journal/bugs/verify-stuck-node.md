# One stuck read hung every `verify`

**How it showed.** A read that never returned on one node hung `verify JOB` with no message, and every later one too.

**Cause.** The verifier waited for any worker whose lease lived, and that worker's one slot for calls stayed taken.

**Fix.** `cluster/verify/spread.py` also gives a late share to idle workers, and takes the first answer. A worker gets nothing more until its call returns. Nothing is failed for being slow: `verify` gives up, with exit 7, only when no worker has computed or read for `stall_seconds`.

**Test.** `test_a_read_that_never_returns_holds_up_neither_this_verify_nor_the_next` and `test_verify_ends_when_every_worker_is_stuck`, in `tests/cluster/verify/test_verify_faults.py`.

**Cost.** A stuck node adds ten seconds or more to each `verify`. A share that is merely long may be computed more than once, by nodes that were idle.
