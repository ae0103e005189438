# A moment without threads ended a node's repair for good

**How it showed.** A machine with several large clusters ran out of process ids for some seconds. Three minutes later a `drain` in `test_resume.py` gave up, since no node took one of its files.

**Cause.** The thread that pings a node's partners had met a panic in Rust: "failed to spawn thread". PyO3 raises that as a `BaseException`, and `keep_running` caught only `Exception`.
So the loop ended, while the node stayed a member and kept its last view of its partners. It copied nothing for a partner that left.

**Fix.** `keep_running` starts a service again after any error. Its threads get no signals, and no service calls `exit`, so nothing else is caught by this.

**Test.** `tests/local/test_background.py`, which fails without the fix.

**Not mended.** The few threads that have loops of their own, such as the failure detector's, were not changed.
