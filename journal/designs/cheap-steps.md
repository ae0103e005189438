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

## Again, with groups and teams

**The problem.** On 400 machines the coordinator got 0.35 of a core. Each node then waited 21 s in all between its parts of `search` and `match`, where a coordinator with cores to spare cost it 2 s.

These are replays of `1200m-400-machines-groups` with `--lose refine --tunnel 60 --step 1`, and a rack of 20 from 1,000 machines on. The times are by the clock of a busy machine. The 400 ran three times in turn, and the others once.

| Machines | Mean step before, ms | After | Longest before, s | After |
|---|---|---|---|---|
| 400 | 10.4, 10.7, 10.9 | 7.0, 6.5, 8.1 | 0.14 to 0.18 | 0.12 to 0.13 |
| 1,000 | 52 | 39 | 1.6 | 0.42 |
| 4,000 | 552 | 303 | 54 | 8.7 |

| Change | What it gained | Same report, byte for byte? |
|---|---|---|
| The graph finds a stage or a producer in a table. The needs know where each stage begins. A region's files are listed by runs. | With a step every 0.2 s at 400: about 8.8 ms to 6.5 | Yes |
| The needs are worked out in place, and an assignment does less for each source and mirror. | To 4.8 ms, which is within the noise of 6.4 in another run | Yes |
| A step lists at most about a million input files, and leaves other tasks to the next. | Most of the fall in the longest step. At 4,000, `index` would list 100 million at once. | At 400 |
| Above 100 nodes, the budget, stealing and garbage are seen to once in a millisecond for each node. | To 3.8 ms, and the job took 761 s for 759 | No |
| A receipt finds the attempts of its node and its task by an index. | Those two searches were 35 of the 155 CPU seconds at 4,000, and most of its longest steps. The table is from before this, and we did not time it. | Yes |

**It is still not linear.** Ten times the machines take over 40 times as long a step. Nearly half of that is `assign`: every `index` lists every shard, and every task ranks every node as a mirror.
The assignments have as many bytes as before. Fewer would need a table of files and peers that a worker keeps, which changes the protocol.
With `--step 1` the bound on files costs the job of 4,000 machines 217 s, since each million waits a second. A real coordinator takes its next step at once.

**Not built.** Sending two parts of `search` in one call would save at most 6 s of 709. And a step still lists every task that is left, so it grows with the shards.
