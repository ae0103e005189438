# One lost scratch file cost all of its node's finished work

**Found by** an independent check of replication under faults, which tore one file.

**How it showed.** Every finished task of that node ran again. In the simulation, nine lost files in four jobs passed a limit that had room for a whole host: at worst 2.43, for a calm 1.49 and a limit of 1.90.

**Cause.** A node that lacked one scratch file was taken to lack them all, since finding its losses one failed task at a time takes long.

**Fix.** The schedule asks that node which of its other scratch files it lacks, in one call (`audit` in `crates/scheduler/src/schedule.rs`). None of those cases passes its limit now, and their mean cost fell by more than half.
The call checks each file's footer, and not its body. So if the call fails, or the node loses a file after it, all its scratch is given up as before. Otherwise a disk that spoils every file could use up a task's 16 attempts.

**Test.** `one_lost_file_costs_only_the_task_that_wrote_it` and `no_lost_file_takes_a_job_over_a_limit_that_has_room_for_a_lost_host` in `crates/scheduler/tests/simulation/waste.rs`.

**Cost.** One more call to that node, which reads the footer of each of its scratch files. Its time was not measured.
