# On fewer than 20 hosts, the plan kept too little room for the loss of one

**How it showed.** On 6 hosts, a job that was forecast at 1.48 lost a node in round three, and ended at 2.35.

**Cause.** Both the plan and the schedule capped the share that might be lost at a twentieth.

**Fix.** Both keep room for the bytes of the largest host's real share. Only the optional copies for helpers are still capped. If no plan has that room, the planner keeps room for a twentieth as before, and warns before any data moves.

**Test.** `a_small_cluster_keeps_room_for_a_whole_host_or_says_that_it_cannot`. Two older tests of the planner have higher limits, since theirs had no such room.

**Cost.** Connected data on a small cluster may get fewer regions, and so take longer. A plan of few regions counts one whole region as lost, however many hosts there are. A higher `--max-replication` buys the time back.
