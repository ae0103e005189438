# A cheaper step of the schedule

**The problem.** [The replay](replay.md) of 400 machines with one loss took 159 CPU seconds, nearly all in `Schedule::step`, at about 17 ms a step. A real coordinator steps up to twenty times a second, on a core that it shares with a worker.

**Wrong guess.** We expected the time to go on working out all needs afresh. By `perf`, most went on garbage collection. For each of some 30,000 files of state it searched the table of stages for the file's readers,
and then those readers' needs. Next came two walks over every file's holders: one to find the lost, and one to find durable files on one host.

| Change | CPU seconds of the replay | A step, ms by the clock |
|---|---|---|
| Before | 159 | 19 |
| Garbage collection passes over a kind while any of its readers' stages is wholly needed; and the needs are kept while nothing changes | 69 | 9.7 |
| In place of keeping the needs: the lost files and those on one host are kept as sets (`availability.rs`), and only files that were touched are looked at again. Stages that have ended or not begun are passed over, and each stage's successes are counted as they come | **28 to 50** | **3.6 to 6.3** |

The machine was shared and busy, so the times are rough. The first two rows are one run each, and the last is the range of about ten runs with one loss.

Keeping the needs helped only while the job stood waiting, since during `match` a receipt comes with nearly every step. So it was dropped. The needs are still worked out afresh, which is
[what makes any order of faults safe](scheduling.md), and no decision remembers anything new.

**No decision changed.** A hash of the time and the actions of every step was the same before and after for 717 coordinators' turns: seeds 2 to 49 of the four tests of random faults, and 23 other tests.
The replay's whole report was the same, byte for byte. Those tests have small jobs, and gained only a fifth: 142 CPU seconds against 114, with the hashing.

**What is left.** On 1,000 simulated machines a step takes 9 to 16 ms in the mean. The longest took 0.8 to 2 s, and once 9 s on the busy machine. We think that is the start of `index`, where each of 995 assignments lists 6,825 files,
but did not profile it. At 400 machines the needs are now under half of a step, and garbage collection a quarter.
