# Against `99d274fb`

**The question.** Do the sweep, groups and teams halve the CPU time on dense data, and take the main job on one machine to 0.6 of its time?

**No.** Dense data takes 0.61 of the CPU time, and the main job 0.83 to 0.90 of the time. Data that spreads in more dimensions does take about half.
Each comparison ran on an otherwise idle EPYC of 32 cores held to AVX2, three times for each commit in turn, on seeds that nothing was tuned to. Each input had one digest in all six runs.

## One process, at b63b8344

This is `kestrel knn --regions R --threads 8`. Four jobs ran side by side, each on eight cores of its own. The host grew quieter as the runs went on. Replications differed by at most 0.002.

| Data, regions | CPU seconds of `99d274fb` | Of b63b8344 | Ratio of the medians | Aim | Seconds before | After |
|---|---|---|---|---|---|---|
| 18.8M of `ledger` at full density, 8 | 914, 846, 795 | 565, 516, 493 | **0.61** | 0.5 | 122, 111, 107 | 80, 72, 67 |
| `encoder`, 10M, 8 | 450, 396, 353 | 250, 214, 211 | **0.54** | 0.65 | 61, 53, 48 | 36, 30, 29 |
| `broad`, 10M, 8 | 707, 629, 561 | 363, 306, 308 | **0.49** | 0.65 | 97, 85, 76 | 51, 43, 42 |
| 64 dimensions from 12 inputs, 3M, 4 | 305, 274, 244 | 151, 132, 129 | **0.48** | 0.65, at 10M | 45, 39, 34 | 23, 20, 20 |
| `ledger`, 10M, 30 | 353, 310, 293 | 290, 262, 251 | **0.85** | | 53, 46, 44 | 42, 38, 37 |
| `cards`, 10M, 30 | 59, 55, 56 | 48, 53, 49 | **0.88** | At most 1.05 | 8.7, 8.4, 8.4 | 7.1, 8.0, 7.3 |

## Thirty hosts on one machine, at e16ab453

The input is 30M points of `ledger`, with scores, on 30 hosts of one core in ten racks. The aim was 0.6 for each job. This commit lacks [two](../designs/sweep-overheads.md) later [gains](../designs/million-point-regions.md) of some percent each.

| Lost | Seconds of `99d274fb` | Of e16ab453 | Ratio of the medians |
|---|---|---|---|
| None | 81.5, 73.8, 75.1 | 62.7, 62.7, 64.9 | **0.83** |
| One, in round three | 79.7, 86.3, 82.9 | 69.4, 71.8, 66.2 | **0.84** |
| Three of one rack, one after another | 93.3, 101.1, 94.0 | 84.3, 81.8, 84.2 | **0.90** |

With three lost, the CPU time was 0.82 of what it had been, and the replication was 1.89 to 1.94, where it had been 1.64 to 1.75. We take that to be the price of teams.

**Why so little.** A region of this job has a million points and sparse borders, and the sweep gains on large, dense regions. Over half of such a job is [the search at home](../designs/million-point-regions.md).

## Inputs that once were slow

Eight such inputs each ran once on b63b8344, beside a near twin that behaves. Seven took at most 1.7 times their twin's CPU time. Binary features took 3.1 times, where we allow 3.
That is no regression: in four alternating runs on a shared machine they took 12.1 to 14.6 CPU seconds, and 13.1 to 15.2 with `99d274fb`. The comparison with other libraries was not run again.
