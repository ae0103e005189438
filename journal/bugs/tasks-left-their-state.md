# One killed worker could multiply replication, with no file lost

**How it showed.** A worker was killed in round three, and came back with all its files. A job that was forecast at 1.12 ended at 3.34.

**Cause.** Tasks went to other nodes as soon as their own could not work, and each read the region's state over the network. Neither that, nor a speculative attempt, nor the rebuilding of a slow node's regions asked the budget.

**Fix.** Each of them now asks. Leaving is priced as all that the region's remaining tasks would fetch. Without room, the work waits for its node until that is past waiting for (`Job::is_past_waiting_for`): unable to work for 20 s, or three times in a row, or silent for 20 s and ten times as long as its tasks should take. The state of small regions is then rebuilt elsewhere, which costs no more than the loss of the node. A large region moves by one copy, as before.

**Test.** `a_task_leaves_its_state_only_if_the_limit_has_room_or_its_node_is_past_waiting_for`.

**Cost.** Where the limit has no room, a worker that hangs or does not come back costs about 20 s, where it cost a few, and a late task may get no second attempt.

**No false alarm.** Three calm jobs on 1M points of `ledger`, on 100 nodes of 20 hosts, each redid none of their 611 tasks, as at 6ea3dbd.
