# Which control hosts get the coordinator and Ray's head

**The problem.** Among 400 machines of one core, a job [took 830 s for 709](../measurements/where-the-time-goes.md#with-teams-beside-the-release) when its coordinator shared a core with a member of etcd. Two of the five control hosts have no member.
Only the host of Ray's head held back in the coordinator's election, and the hosts raced for a lost head.

**The rule** (`cluster/seats.py`). A host's *burden* is a member of etcd, and then Ray's head. In both elections a host waits 3 s for each smaller burden that another control host has.
It does not count the host that has just lost the seat. So when the coordinator's host is lost, the head's host follows at once, and the members' hosts only 3 s later.

A member counts only from 34 hosts. Below that it takes little of a core, and every election goes as before. We also did not want to move the seats in hundreds of small tests for no gain.

**A wait is not enough.** The workers of 400 hosts join in lots of 64, and [a late one has lost the race before](../bugs/signals-and-seats-on-crowded-cores.md#the-heads-host-may-win-the-first-election).

| Option | Verdict |
|---|---|
| A longer wait | Every takeover without a free host pays it, and it is still a race. Only the head's first election waits longer: up to 18 s. |
| The control hosts' workers are started first | Chosen. It also serves after a change of head in the middle of a job. |
| A better host unseats the coordinator when its worker joins | In a job that is a second takeover, and in an upgrade the job would start again. |
| **A coordinator that has been idle for 10 s resigns, if a better host has a worker** | Chosen, from 34 hosts. No job waits for it. |

**What it costs.** If a host with a smaller burden is dead, a takeover waits 3 s for it, or 6 s for two. A better host that is cut off from some nodes takes the idle seat and loses it, again and again.
A head that has landed beside a member stays there, since moving it restarts every worker.

**What is shown.** Six real hosts whose file names 200 end with the coordinator on a free host, also after its worker was killed (`test_large_cluster.py`). The gain in a job is that of the two runs above, and was not measured again.
