# Earlier results of the promise check

[docs/promises.md](../docs/promises.md#results) has the latest. These runs had none of the faults that later showed bugs.

**The last of them broke no promise.** It had 44 runs of fresh seeds (731,000,001 and up, in each billion): 28 paced ones at 8946248, and 16 of mixed kinds, two of them large, at 286ab4b.
They had 374 faults, 644 acknowledged batches, 798 jobs, all committed, and 1,623 exports compared whole. Of the faults, 71 struck at the record of the pace, 59 at a `match`
beside a held sender, and 18 silenced open connections; 19 caught nothing at their failpoint. The check of `knn --ray` ran 74 seeds with 133 faults, 35 of them with kept columns.
At 8946248 each of the simulation's four sweeps ran seeds 731,000,000 to 731,001,999: 7,822 jobs committed, none wrongly, and 178 failed explicitly under overlapping faults.
The planted bugs still apply, but were not run again.

At commit 24ca090, no run gave a wrong answer or lost confirmed data. Earlier runs found four bugs, two of
which lost an acknowledged batch: see [bugs.md](bugs.md).

The seeds were fresh, and of all eighteen kinds: 485,000,000, 1,485,000,000 or 2,485,000,000, plus 0, 1000, 2000, 3000, 10,000 or 12,000, plus 1; and
plus 2 for all but 0 and 12,000. They took 18 minutes, 13 runs at a time on 12 cores, which was too many. **Four of the 30 did not pass:**

- In 485,002,001 etcd never had a quorum again. The check itself had destroyed two members' data at once, which Kestrel does not promise
  to survive. That is [mended](promise-check.md), and the seed then passed.
- Three large segmented runs were cut off at the check's limit of 800 s, in their last fault, with no violation so far. Run once more with four cores each, all three passed.

| | One fault at a time | Overlapping | Both |
|---|---|---|---|
| Runs | 12 | 18 | 30 |
| Faults, with the host destroyed at the end of each run | 89 | 180 | 269 |
| Client commands | 2,216 | 2,898 | 5,114 |
| Batches acknowledged | 268 | 352 | 620 |
| Jobs | 272 | 359 | 631 |
| ... cancelled, and run again | 20 | 15 | 35 |
| ... failed for any other reason | 0 | 0 | 0 |
| ... committed | 272 | 351 | 623 |
| ... by the direct exchange (and with tasks redone) | 135 (12) | 158 (24) | 293 (36) |
| ... by the sketch exchange (and with tasks redone) | 124 (17) | 172 (32) | 296 (49) |
| ... with a region's index copied to another node (and with tasks redone) | 47 (3) | 77 (15) | 124 (18) |
| ... passed by `verify` | 41 | 32 | 73 |
| Other jobs, which failed on their repeated id as they must | 1 | 4 | 5 |
| Exports compared whole with brute force | 571 | 680 | 1,251 |

Of the faults that wait at a failpoint, 29 caught nothing there and struck anyway. `price` was not struck, and none of these seeds keeps columns. Nine segmented runs
at f2cdfb0, with 72 faults, struck `limit`, `scan`, the three stages of the id check, `profile`, `price`, `balance` and `shrink`; two of them kept columns, and all passed. Of 8 deposals, 4 got as far as testing the fence.

The check of `knn --ray` ran seeds 601 to 610, 485,001 to 485,010 and 2,485,000,001 to 2,485,000,020, with 72 faults, and broke no promise.

The schedule's [simulation](scheduling.md) was stopped before the end of seeds 485,000,000 to 485,003,999. It made no wrong commit, but found one bug, in 485,003,469:
a helper was sent a copy after a recovery had used up the room under the limit on replication. That is mended in the one change to Kestrel since 24ca090, after which the simulation's usual seeds and four more runs, two segmented and two parted, passed.

The rest is from commit e9bd263, which had an earlier exchange and no parts. There, 388 seeded runs
with 2,967 faults and 5,905 jobs broke no promise.

On eight separate machines of four nodes each, with the default timings, the clients ran through two series of faults:

| | One at a time, 330 s | Overlapping, 240 s |
|---|---|---|
| Faults | two losses of power, a partition, a one-way one, a paused host, a paused node, a slow disk; an etcd host destroyed | two losses of power, then one of all hosts; two partitions, two pauses, a lossy link, a slow disk; a second host destroyed |
| Client commands; batches acknowledged | 1,484; 167 | 351; 47 |
| Jobs committed; exports compared | 192 of 192; 440 | 37 of 37; 88 |
| Beside them, jobs on the same 4 million points (with tasks redone) | 46 of 46 (2) | 28 of 28 (8) |

The large jobs used the two exchanges in turn, and all had the digest of a first one that passed `kestrel verify`. These faults came by the
clock, not at failpoints, and few jobs had to redo a task. Larger jobs under faults are in [full-load.md](full-load.md).
