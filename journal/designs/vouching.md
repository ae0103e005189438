# An operator's word is held in memory

**The problem.** Members that have restarted wait for every control host, unless an operator says that their disks are current. The word was a file, `etcd/disk-is-current`,
good for ten minutes. But it is a statement about disks that may be old copies, and it lay on those very disks. Four fixes in turn taught the supervisors to tell a new file
from one that had come back ([bug-cut-off-members-acknowledge.md](../bugs/cut-off-members-acknowledge.md)), with three fields in each report, and each host's clock among them. One case was left, which
no rule could mend: a file that returns just as a slow clock passes its date is exactly what `touch` leaves. Members that had missed a restore then answered from their old catalog.

**Options.**

| Option | Verdict |
|---|---|
| Keep the file, and have it hold a random number that the supervisor prints. | It needs no clock, but the operator copies a number on each host, and the other hosts must still find out when it was given. |
| A signal to the supervisor. | It needs a login on each host, and has the same second problem. |
| A command that tells every running control host. | Chosen. |

**Now.** `kestrel etcd vouch HOST...` asks the control hosts for their reports, and refuses if a named host is silent, has no data, or is known to have missed a restore. It then tells all that answered.

- Each takes it that it has forgotten no restore. The word reaches the process itself, so it is newer than the process, and the process has seen whatever came later.
- A named host also notes where its log ends, just as when it has seen its member serve. The trust ends if the log shrinks, or with the process.

The dates, the three fields, and the 15 s for which members waited for the others to hear are gone. It is the first request to a supervisor that changes anything, so the readers' token is refused.

**Cost.** The hosts must be running before the word is given. It has no time limit, as the trust in a member that has stayed on has none. A false word is believed as before.

**Test.** `test_a_word_outlives_no_restart_and_speaks_for_no_host_that_starts_later`, in `tests/cluster/restore/test_cut_off_members.py`.
