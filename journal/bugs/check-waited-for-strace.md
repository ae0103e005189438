# The promise check waited for ever for strace

**How it showed.** Seed 12,002 ran into the limit of 800 s once, in a run of CI at `7c70ddf`. No promise was broken, and clients were served to the end.
The check had begun the fault "failed fsync" after 59 s, which ended one member of etcd as it should. It never ended that fault, and so never went on.

**Cause.** That fault has strace fail the calls. The check waited without a limit for strace to report each process, and again for it to exit. Nothing else in that fault waits.
Which of the two it was is not known, since strace's log was not kept.

A later trial made strace hang in 13 of 392 tries.

**Fix.** Each wait ends after 20 s, and a strace that has not exited is killed. One that has not reported every process is replaced, and after three of those the run fails.
At first the fault went on without it, and so was recorded although it might have struck nothing. Seeds, workload and the checker's limits are the same.

**Test.** `tests/faults/test_machines.py` stops strace as it starts, once or every time. Both tests fail if the fault goes on regardless.

**Cost.** None.
