# The promise check's paced gate could starve a process

**How it showed.** Seed 3,955,000,001 failed on `never hangs`, on a machine with five times as much work as cores. A job waited until the fault was lifted.

**Cause.** An ambush lets writes through one by one, and the gate always chose the first process that its folder listed. Repair's copies came back at once and took every turn, so four nodes waited
over 30 s for one `fsync`. Kestrel rightly counted their disks as stuck, and had too few left. The check had staged four lasting faults where it meant to stage none.

**Fix.** The gate lets a process go first once it has been overtaken for 15 s. Its pace, the seeds and the checker's limits are the same.
Someone else reviewed the change. With it, that seed passed, and the planted early acknowledgement was still caught in 3 runs of 3.

**Test.** `test_a_paced_gate_serves_every_process_although_each_comes_back_at_once`.
