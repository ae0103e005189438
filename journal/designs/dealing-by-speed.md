# The longest searches go to the fastest machines

**The problem.** In [the run with the sweep](../runs/1200m-400-machines-sweep.json.xz), half the regions had sent their sketches at 180 s, and the last at 287 s. `match` idled for 27% of its time, waiting for them.
The plan evens out a region's whole work, so a region with few crossings gets many points. The last tenth had 1.3 times the mean forecast for `search`, took 1.7 times the mean, and ran on machines that had routed a tenth slower.

## What `route` says of a machine

Over four recorded jobs, the logarithm of a machine's CPU time for a shard had a standard deviation of 0.13 to 0.17. Its `index`, `profile` and `sketch` followed that with slopes of 0.2 to 0.7.
Its time in `scan` correlated under 0.11 with that in `route` in three of the four, though reports list only the longer scans. So only `route` counts.

## The options

These are replays of that run with one machine lost at `refine`. A report does not tell a machine's speed from its region's work, so the replay draws speeds with a deviation of 0.1 (`--speed-spread`). **The gain rests on that figure.**

| Seconds, for seeds 0, 1 and 2 | The last `sketch` | The job |
|---|---|---|
| Regions in the order of nodes, as before | 315, 309, 304 | 648, 628, 599 |
| The heaviest in all to the fastest | 322, 308 | 638, 621 |
| The same, with a fast machine kept as the spare | 311, 316 | 680, 619 |
| **The longest home search to the fastest** | 286, 286, 280 | 595, 619, 569 |

That saves 9 to 53 s, and replication ends 0.01 to 0.06 higher. We had expected the total to be the right weight. But its forecast correlates −0.45 with the real search, so it gave the longest searches to slow machines.

The slowest machines get the bot's light regions, or none. So a lost region is rebuilt on a slow machine, which those times include.
Speed only breaks ties between idle nodes of equally full racks. It counts where 32 nodes have each routed for a second, the slowest tenth took 1.25 times as long as the fastest, and no node needs two regions.

## Regions of more equal size

The descent can charge a region for less than all its crossings. These are counts for `ledger` in 399 regions, as the 90th percentile over the mean.

| Share charged | Points | Crossings | Both | Visits |
|---|---|---|---|---|
| **1** | 1.34 | 1.37 | 1.15 | 5.10 |
| 0.7 | 1.30 | 1.43 | 1.17 | 5.06 |
| 0.45 | 1.23 | 1.51 | 1.24 | 5.02 |
| 0.2 | 1.14 | 1.57 | 1.31 | 4.95 |

At 0.45 the last sketches should come about 12 s sooner, and the heaviest `match`, `measure` and `answer` take a tenth longer. A replay cannot judge that, since its regions are those of the record. It is unchanged, and is worth a real run.

## Not done

`balance` still waits for 60% of `search`, and for the last `index`, `profile` and `price`. It ended at 131 s, and a tenth of the regions had ended their search by about then.
