# One stuck disk under etcd stopped the whole cluster

**How it showed.** With the leader's disk frozen, every node lost its lease and could not join again, though the other two members had a quorum. `status` showed two healthy leaders. A stuck follower made half of all commands exit with 7.

**Cause.** A client kept any member that gave its status, which needs no disk. A deposed leader also went on renewing leases that the real one let expire.

**Fix.** While it is in use, a client checks its member in the background with a read that needs the quorum. It moves only if another member answers that read first, after a head start of 1.5 s. So slow disks everywhere move no one, and no request waits for the check. `status` asks each member for such a read too.

**Test.** `test_clients_leave_a_member_whose_disk_is_stuck`, in `tests/cluster/etcd/test_half_alive.py`, for the leader and for a follower.

**Cost.** At most one more small read every two seconds for each client: by estimate, up to 1,000 a second with 1,000 nodes. `status` takes five seconds longer while a member is stuck.
