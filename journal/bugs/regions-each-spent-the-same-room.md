# Regions that left their nodes together each spent the same room

**Found by** a developer, in a test of a power cut.

**How it showed.** After a takeover, most nodes had their stores but no workers yet. State worth 0.57 was copied away from them, and the job passed its limit.
In the simulation, six undivided regions of which five lost their workers took a job of 1.44 to 2.69, under limits of 2.2 to 2.4. We infer that the real job went the same way.

**Cause.** An undivided region's task may leave its state if the limit has room for all that the region will then fetch. Every waiting task was held against the same room before any was charged.
A task that began was charged only for its own inputs, and the projection never counted what the later ones would fetch.

**Fix.** Each task is held against the room as it is placed, and charged for its region's later tasks too. The projection keeps that charge (`left_behind_bytes` in `crates/scheduler/src/regions.rs`).
Of 600 random takeovers of this kind, three had passed their limit by fetching state, and now none does.

**Test.** `regions_that_leave_their_state_together_share_the_room_under_the_limit` in `crates/scheduler/tests/simulation/waste.rs`.

**Cost.** The regions for which there is no room wait for their workers.
