# A simulated job gave up a limit that it could have kept

**Found by** a developer who ran the simulation past its usual 400 seeds.

**How it showed.** Seed 460 has random faults among divided regions. The schedule projected 1.82 and called its limit out of reach, while the simulation's own account had 1.57, under the limit. No wrong commit follows from that.

**Cause.** Not found. The projection counts bytes that the account does not.

**Fix.** None was tried. The bug is open.

**Test.** `a_limit_is_not_given_up_while_the_job_could_keep_it` in `crates/scheduler/tests/simulation/parts.rs`, which is expected to fail.

**Cost.** None so far.
