# The disk that a job needs

**The problem.** With 30M points on each 32 GiB, the second night was refused while the first result was kept. It was reproduced on four nodes with 3M points, and 1,145 bytes of disk for each.
The input takes 214 of those, a result 290, and the store's reserve 57, which leaves 588.

Three things were wrong.

- The forecast added up all that a job writes, though files are deleted as it goes.
- Among plans that did not fit, the planner preferred one that kept the limit on replication to one that needed less disk. It named one region on one host, at 1.08 GiB, where four needed 527 MiB. That was also the plan that `--insist` ran.
- The usual layout really does not fit. With `--insist --regions 4` it filled the disks, and failed. A region holds its index and all its home lists until its one `finish` ends, and by then its rows and another node's are there too.

**The choice.** `crates/plan/src/choose/disk.rs` takes the fullest of a host's four moments: the search, the exchange, `finish` and the scores. A node with several regions or segments trades their files for their rows in turns.
So where the usual layout does not fit, the planner tries up to five more segments before it refuses.

| Night | Layout | Forecast, bytes a point | Peak on each node, less what was there | Replication |
|---|---|---|---|---|
| The first, before | 4 × 1 × 8 | 736, as a sum | 641 to 700 | 1.09 |
| The second, before | Refused | | | |
| The first | 4 × 1 × 8 | 625 | 620 to 706 | 1.15 |
| The second | 4 × 2 × 4 | 571 | 334 to 514 | 1.36 |

These are single runs on a crowded machine. The first night has room, so it keeps the routed points for a recovery, which are about 75 bytes more. The forecast is what a job *needs*: a disk that is filling gives those up
(`crates/scheduler/src/garbage.rs`), and a host that is lost after that costs more replication. A disk now counts as filling when it has under half its share of the peak free, since the sum of writes no longer says what is to come.

**What was left.**

- Tasks write as much as before for a given layout: 606 bytes a point in 4 regions of dense `ledger`, and 739 in 16. The largest are the home lists (168), the index (104) and the routed points (72).
  Half of the lists is distances that could be measured again, which is what a region in segments does (547 in all).
- Second copies of a result lie unevenly if it has few files. After the second night above, the nodes held from 150 to 420 bytes a point of it. The forecast takes them to be even.
