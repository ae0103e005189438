# The promise check's paced gate could starve a process

**How it showed.** Seed 3,955,000,001 failed on `never hangs`, on a machine with five times as much work as cores. A job waited until the fault was lifted.

**Cause.** An ambush lets writes through one by one, and the gate always chose the first process that its folder listed. Repair's copies came back at once and took every turn, so four nodes waited
over 30 s for one `fsync`. Kestrel rightly counted their disks as stuck, and had too few left. The check had staged four lasting faults where it meant to stage none.

**A fix that was taken back.** For a time the gate let a process go first once it had been overtaken for 15 s. That changed the timing of existing seeds, and would miss an answer that comes
over 15 s after the write that it did not wait for. So the gate chooses as it did at `6ea3dbd` again. With that gate, and three runs on four cores, seeds 1, 3, 1,002, 1,000,000,001, 2,000,000,116
and 3,955,000,001 passed, once each. One process was held for 94 s, and the longest command took 136 s of its 180. So an overloaded machine may still fail such a seed in this way.

**The same again, where a disk is stuck after 4 s.** Seeds from four billion on have eight nodes or more, and turns come every 0.8 s, so no order keeps every wait under 4 s. With nothing but this ambush,
seed 4,000,000,002 counted disks as stuck 138 times, and two ingests took 172 s and 156 s of retries. It passed, but 180 s is the limit for a command, and one fault had become many.
With a gate that lets go of any process that it has held for 2.5 s, the same run had no stuck disk, and no ambushed ingest over 10 s, and seed 4,000,000,112 still caught the planted bug.
But a second reading found that gate less strict, since it misses an answer that comes over 2.5 s after the write. So only the new seeds, from five billion on, have it. The others are as they were.

**Test.** `test_a_gate_lets_all_go_out_of_turn_who_have_been_held_for_its_longest`.
