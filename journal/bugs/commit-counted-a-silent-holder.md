# A job committed copies on a host that had just been lost

**How it showed.** A job was held just before its commit, and a host with 12 of its 33 files lost its power and its disk. Let go, the job committed, and `run` exited with 0 nearly eight seconds after the loss.
Those files were on one disk.

**Cause.** The commit compares each holder's membership, but a host that is lost without a word keeps its lease for some seconds. [The last look](vanished-before-commit.md) asked each holder too,
and took no answer for a yes.

**Fix.** If a holder does not answer the last look, all are pinged. If some are silent to that and others are not, the commit is refused, and the job is taken up again and makes the copies elsewhere.
One that answers the ping still counts: it confirmed its files a moment before, and refusing a slow disk each time would fail the job. An ingest already took silence for a no.

If every holder is silent, the job still commits, as it did before: nothing points to any one host, and there is nowhere to make other copies. The first form of this fix refused then too,
and so failed a job whose nodes were all frozen at its commit, in `tests/cluster/restore/test_across_a_restore.py`. Should one of those hosts never return, it is as if it had been lost just after the commit.

**Test.** `test_a_job_does_not_commit_copies_on_a_node_that_has_fallen_silent`, in `tests/cluster/repair/test_silent_holders.py`. It fails without the fix.

**Cost.** None without a fault. Beside a silent holder, a commit waits up to eight seconds, not five, and the job then takes one more turn.
