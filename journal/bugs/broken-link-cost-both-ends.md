# One broken link cost the work of both its ends

**Found by** an independent check of replication under faults. The half-connected worker was seen in a run on 400 machines.

**How it showed.** A link between two of seven hosts broke late in a job of 1.21. Two of its three regions were rebuilt, and it ended at 1.96 to 2.18. On 400 machines, a host that had lost 17 links was given two lost regions, and failed to fetch both.

**Cause.** Each end failed to read from the other, so both counted as cut off, and both were given up in one step. A host that nobody could reach did the same harm if it had only one reader, since it takes two accusers to exclude a host. And a node that had lost its work for a broken link or a full disk was the idlest, and so was the first choice for the next lost region.

**Fix.** Readers give way one at a time, and one that has given way is excluded at the first accusation, which clears the other end (`crates/scheduler/src/links.rs`). A third host tries a holder that one reader keeps missing. An accusation counts only from a reader that accuses no more hosts than accuse that holder. Where room is short, an excluded node is not let back on trial while its work is being done again. A node whose links or disk are unproven is the last choice for a lost region. The case now rebuilds one region, and ends at 1.48.

**What did not work.** We weighed relaying files through a third host, which would keep the work of both ends, and did not build it. A store copies whole files, each with the blocks of every reader, so it would cost up to two hosts' share of the remaining bytes, and a failed fetch in every stage.

**Test.** `no_single_fault_takes_a_job_over_a_limit_that_has_room_for_a_lost_host` in `crates/scheduler/tests/simulation/waste.rs`, and `a_host_with_broken_links_is_given_no_lost_region_and_gets_no_other_called_unreachable` beside it.

**Cost.** One small copy for each broken link. An exclusion may last as long as the rebuilding does.
