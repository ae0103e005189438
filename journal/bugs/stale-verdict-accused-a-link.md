# A stale verdict accused a sound link

**Seen.** A small job on Ray ended at a replication of 4.45. One worker had stalled for a second. Just after it was back, another's `shrink` could not fetch from it, and that other node's region moved with all its state.

**Cause.** When a node falls silent, the coordinator tells the busy workers to give up on it. Each heeds that for half a second from when it hears, which on a crowded machine is late.
The schedule excused a failed fetch only if the holder had gone down after the attempt began. An attempt that began just after the holder's return failed by the stale verdict, and counted as a broken link.
One such reader was taken for cut off, and lost its region after a second. Two made the schedule do without the holder for ten seconds more.

**Mend.** A holder's absence now also explains the failures of attempts that begin in the next seven seconds. They are tried again where they were.
We inferred the cause from the code, and did not have the failed task's text. The simulation had no such lingering verdict. With one, `a_verdict_that_outlasts_a_pause_accuses_no_link` failed at each of the moments that we looked at, and it now passes.

**Wrong guess.** We first thought that the move had ignored the limit. That job had fixed regions and 800 kB of input, so it had none.
