# Lost work was begun again by workers that were about to end

**Found by** `test_a_rack_that_is_lost_in_the_last_round_leaves_the_job_under_its_limit`, which ended at 2.03 for a limit of 1.8 in one of 19 runs on two crowded cores.

**How it showed.** The lost rack held Ray's head. The coordinator found the first of its hosts silent, and had two shards routed again. 0.45 s after that finding, the head's key was revoked and every worker ended.
The report charged one more `home` than it had receipts for, at 0.30. The next coordinator then had no room, waited 20 s for the rack, and ran that `home` again.

**Cause.** The coordinator's pings notice a dead host sooner than the head is replaced. So it began the rebuild on workers that had half a second to live.
An attempt that dies as it fetches has [kept nothing](lost-head-repeated-the-shuffle.md), and is charged in full.

**Fix.** Before the schedule hears that a node is down, and before its first step, the coordinator connects to the supervisor of the head's host. A refusal is the proof on which the head's key is revoked.
It then takes no step until it ends with the other workers, or for 10 s at most (`staffing.wait_for_new_head`). The cost is one connection for each loss.

**Options.** Neither was built.

| Option | Why not |
|---|---|
| Wait whenever a node on the head's host is down or silent | A dead node, or one broken link, leaves the head alive. The job would stand still for a lease, to no end. |
| Let a worker outlive its raylet until its fetches are on the disk | Ray ends such a worker itself, at a time that we do not choose, and the old coordinator would go on sending tasks. |

**What is left.** A host that falls silent gives no proof. Its head is replaced after a lease, and a task that is fetching at that moment is still charged in full.

**Test.** `tests/cluster/jobs/test_doomed_workers.py` keeps the head's key alive beside a dead supervisor. Without the wait, the shards are routed again at once.
