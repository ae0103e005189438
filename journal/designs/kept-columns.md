# Kept columns, and from points to cards

## The problem

An analyst acts on cards, and Kestrel listed ids. Other columns were dropped silently, a string key was refused, and after a
30-day window rolled by a day, 832 of the top 1,000 were the night before's again.

## Where the columns live

| Option | Why not, or why |
|---|---|
| Through the search, with their points | A card id, a day and an amount are about 30 bytes beside 104. That is 0.3 of replication (an estimate), and the limit has no such slack. |
| Joined by the job's last stage | Another shuffle of every row, for columns that most nights are read for 5,000 rows. |
| **Beside their batch, joined by the reader** | Nothing enters the job. `export` pays for a join, and `outliers` for a scan of one batch. |

These were weighed by reasoning, not measured. The files lie in the batch's folder and manifest, so they are acknowledged, repaired and
collected with it, and need no machinery of their own. A result must not change when the window rolls, so a job with kept columns keeps
its pin until it is deleted. That holds a dropped batch's vectors too, which is small beside the result.

`export` and `knn` use a partitioned hash join through temporary files, and splice the columns in without decoding the lists.

## On Ray

There is no batch to keep them beside, and the input may be vacuumed, so they must be in the result's files when it commits.

| Option | Why not, or why |
|---|---|
| Each worker scans the input's columns for its own ids | Reads them once for each worker, and again for each speculative upload. |
| A shuffle among the workers | Scales, but is a second exchange with its own recovery. |
| The driver joins, and leaves the slices in `OUT` | A rival's commit sweeps them away, and the loser then fails where it should succeed. |
| **The driver joins, and leaves the slices in Ray's object store** | It is `export`'s join, and an upload only gains an argument, so its retries are as they were. |

These too were weighed by reasoning. The price is a step on one machine: it reads 8 bytes for each row from the workers, and the kept columns once.
If results are lost and made again, it is repeated.

One run of each, on three Ray nodes that shared six cores, with an object store of 80 MiB and a temporary folder on tmpfs. The points had 2 dimensions and `k` was 3, so the search was
about as cheap as it can be. A UUID key, a card and a time were kept. Digest and replication were the same with and without them.

| Points | Job without, s | Job with, s | Of that, the join, s | Driver's peak anonymous memory, without and with, MiB |
|---|---|---|---|---|
| 8M | 6.0 | 10.2 | 3.7 | 137, 1,685 |
| 20M | 10.0 | 29.7 | 12.1 | 140, 1,962 |
| 50M | 24.0 | 66.6 | 26.0 | 141, 2,311 |

At half a second for each million rows, the join would take ten minutes at 1.2 billion (an estimate). There the shuffle among workers would pay.

## Ranking a part of the window

Scores lie by region and batches by shard, so only an id connects them. `outliers` collects the ids that pass the filter, reads every
score to find a cutoff that enough of them should pass, and asks the stores for the ids of just those rows. If too few pass, it lowers the
cutoff. Putting ids in the score files was simpler, but would triple what every `outliers` reads.

One run, of `ledger` at 4M in 16 batches with three kept columns, on four nodes of one busy machine: the job took 17.0 s, and
`outliers --batch --by card_id --top 5000` took 1.8 s and 335 MiB, Python's start included. `report` took 2.0 s and `export` 5.0 s.
The aim is a tenth of the job's time and 1 GiB at 200M points. **That size has not been run.**

## Numbering rows

Rows without integer ids need numbers that are distinct across batches. A counter in etcd would make a repeated ingest give other ids,
and slices that are sent together would contend for it. Each batch's numbers start instead at its digest modulo 2^62. Among 12,000 batches
of 1.2 billion points in all, two ranges meet with a chance of about 3 in a million, and the job's check of ids would then fail it.
