# A projection for 1,000 machines

**The question.** No more than 400 separate machines have run a job. What would 1,000 do with 1.2 billion points and a lost rack, and with 21 billion? The aims were no slower than 400, and 45 minutes.

**The answer is projected, and not measured. 1.2 billion take 6 to 13 minutes in the replay, under a replication of 2. 21 billion take about two hours, so that aim is missed.**
Their CPU time alone is 57 minutes a machine, so no schedule would reach 45.

| `ledger`, seed | Points | Machines | The planner's regions × segments | Lost as `match` ends | Replay, s | Replication |
|---|---|---|---|---|---|---|
| 112 | 1.2 billion | 400 | 395 × 1 | A rack of 20 | 817 | 1.97 |
| 112 | 1.2 billion | 1,000 | 478 × 1 | A rack of 20 | 781 | 1.97 |
| 110 | 1.2 billion | 400 | 397 × 1 | A rack of 20 | 578 | 1.90 |
| 110 | 1.2 billion | 1,000 | 823 × 1 | A rack of 20 | 360 | 1.96 |
| 111 | 21 billion | 1,000 | 1,000 × 7 | One machine | 7,013 | 1.82, and 0.07 more for smaller routed blocks |

The limit on replication decides how many machines get a region. On seed 112 that is under half, so 1,000 machines gain next to nothing, and their longer `plan` takes that away again.

## The method

1. **The real planner** ran `survey`, `draft` and `plan` on a sample of the seed, for so many hosts in racks of 20. It had no scan, since that would need all the points.
   Without one it forecasts more bytes: 1.854, 1.571 and 1.887 for the recorded jobs of seeds 112, 110 and 111, whose plans had 1.724, 1.535 and 1.814. So its limit was raised by about each difference, to 2.14, 2.04 and 2.08.
   With the limit left at 2, it took 374, 763 and 627 regions.
2. **Its forecasts give two factors,** for CPU time and for the bytes at borders: that of the new job over that of the recorded one, both without a scan.
3. **[The replay](../designs/replay.md)** runs the real schedule on the recorded tasks, resized and multiplied by those. All rows have `--lose refine --shards-across-racks --tunnel 60`.

| Report | Further options |
|---|---|
| `1200m-400-machines-groups` | `--machines 1000 --points 1.2e9 --regions 478 --region-time 1.08 --bytes 1.07 --rack 20 --step 1` |
| `1200m-400-machines-in-order` | `--machines 1000 --points 1.2e9 --regions 823 --region-time 1.17 --bytes 1.28 --rack 20 --step 1` |
| `1200m-60-machines` | `--machines 1000 --points 21e9 --regions 1000 --region-time 1.53 --bytes 0.89 --step 2` |

Each row is one run, with one drawn rack. Three racks on seed 112 and 400 machines took 806, 832 and 956 s, before the change to the margin below. The row for 21 billion is from before it too, and took 14 CPU minutes and 12 GB.

## How wrong it may be

**The replay is too fast,** by 12 to 26% on the real jobs with one loss. So add a seventh to a third to the times above.

| Report | Real, s | Replay | Real replication | Replay |
|---|---|---|---|---|
| `1200m-400-machines-groups` | 709 | 627 | 1.885 | 1.879 |
| `1200m-400-machines-in-order`, without `--step` | 540 | 455 | 1.669 | 1.671 |
| `1200m-400-machines-team`, which also lost its coordinator | 830 | 614 | 1.867 | 1.874 |
| `1200m-60-machines`, without `--step`. It also lost a second host, and its routed points. | 3,837 | 3,018 | 2.231 | 1.923 |

- **The replay has no segments.** At 21 billion it charges the planner's price for seven, which was fitted on small jobs. But it also gives those regions scouts and teams, which a region of segments does not get. So a real loss would cost more than its 700 s.
- The planner itself forecasts 4,872 s for that job, and 2,581 s on the easier seed 110. On the recorded jobs, the real time was 1.4 to 1.8 times its forecast, with a loss.
- Its sample is capped at 699,000 rows, which is 100 for each of 7,000 segments. Whether those then fit memory has not been tried.
- Stages of one task keep their recorded times, and a region keeps about 140 neighbours.
- The coordinator's calls cost nothing beyond `--step`, and etcd is not simulated.

## How planning grows

These are CPU seconds on one core of a busy machine, without a scan, and in racks of 20. Every node waits for `plan`.

| Seed, points, machines | `survey` | `draft` | `plan` | Region counts tried |
|---|---|---|---|---|
| 110, 1.2 billion, 400, no racks | 0.6 | 3.0 | 2.6 | 1 |
| 110, 3 billion, 1,000 | 0.7 | 6.2 | 3.9 | 1 |
| 110, 12 billion, 4,000 | 0.7 | 8.3 | 38 | 5 |
| 112, 1.2 billion, 1,000 | 0.7 | 5.8 | 28 | 4 |
| 111, 21 billion, 1,000 | 0.6 | 18 | 38 | 4 |

One draft grows more slowly than the cluster, since the sample is capped. What costs is a first draft that breaks the limit: three or four more then follow in turn, at 7 to 10 s each. That is not mended.

## What it found

**The planner kept room for a rack, for 2% of the hosts and for two copies of the rack's indexes, all at once.** On seed 112 and 400 machines, naming racks took it from 395 regions to 297.
That was forecast to take a quarter longer, after 28 CPU seconds of `plan` in place of 4. The schedule keeps room for a rack *or* those hosts, and now the planner does too. Clusters of up to 20 hosts plan as before.
The price is that a lost rack's regions get scouts and not teams: the loss costs 180 to 280 s, where one machine's costs about 100.

**A small first pass misled the budget.** It projected the later passes in proportion to the first. In eight recorded jobs of 300M points or more, the first pass came to 0.82 to 1.03 of its forecast, but the later ones together to about 1.0 to 1.1 of theirs.
A lost rack spends all the room that it sees, so the replay of seed 110 on 1,000 machines ended at 2.005. That saving now counts as doubt, in jobs of 100 divided regions or more. The replay then ends at 1.962, and 6 s later.
It also leaves less for scouts: seed 112 on 1,000 machines went from 712 s to 781, and on 400 from 832 to 817.
