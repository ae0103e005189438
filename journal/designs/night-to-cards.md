# From the night's job to cards

[docs/cards.md](../../docs/cards.md) and [the nightly script](../../docs/nightly.md) describe what came of this.

## The problem

The documented script listed 5,000 transaction ids of the whole window, and no card. The report counted a bot's points, and could not say whose they were.
Three replayed ids failed every job until a batch was dropped, and one column of another type, one bad row or an empty feed failed the ingest.

## Where a group's members are recorded

These options were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Find the components again in the reader | It needs every row's k-distance, so all the lists would pass through the client: about 13 GB at 100M points. |
| A column in the result | Excess copies of a vector get their rows in round 2, before any group is known. Labelling them needs one more stage, with a task for each shard, at the job's very end. It also changes every reader's schema. |
| **Runs of rows, in the footer of each file of scores** | Other readers of Parquet do not see them. |

`score-rank` tells each segment which of its parts belong to a reported group. A file of excess copies says only that each row is in its first neighbour's group.
The reader counts the members that it finds, and refuses to answer unless that is the report's count.

[one-bot-one-group](one-bot-one-group.md) says how a bot that no lists link becomes one group.

## Late points

The first version ranked a late point among the job's own measures. A late point beside 400 copies then scored 750 times what a new job gave it:
the points that would vouch for it are not in its list, which the copies fill. So the job also counts its measures as they are when only a point's own neighbours may vouch,
and late points are ranked among those. A test holds honest late points to about the job's own rate of high scores. The counts lie in the footer of one segment's files.

The first version also took 7.4 GB on the client at 10M points, since a reader fetched a whole result file for any more than 2,048 of its rows. It now does so only for a sixteenth of them.

## Repeated ids

With `--on-repeat first` the coordinator finds the repeats before the plan, and stores each shard that has any once more, without them, in the job's folder. No task knows of it.
A list of rows to skip in the job's specification would spare those copies, but would travel with every assignment. A new coordinator finds the same repeats again.

[questions-on-the-nodes](questions-on-the-nodes.md) says how the repeats are found, with the option and without.

## Times

`bench/questions.py FOLDER --points 1e7 --seed 301`: `ledger` in 30 batches, on four nodes that shared four cores with the client, on a busy machine. One run each. The job took 158 s.
These are from before [the work moved to the nodes](questions-on-the-nodes.md).

| Command | Seconds | Of the job | Client's CPU seconds | MiB |
|---|---|---|---|---|
| `outliers` | 2.1 | 1.3% | 1.9 | 483 |
| `outliers --by` | 2.6 | 1.6% | 2.5 | 501 |
| The same with `--batch`, `--where` and `--new-since` | 5.1 | 3.2% | 5.1 | 918 |
| `groups --members 1 --by` | 2.3 | 1.5% | 3.0 | 404 |
| `explain` | 2.5 | 1.6% | 3.7 | 552 |
| `score` of 1,000 points | 12.7 | 8.1% | 26.5 | 768 |
| `report --by` | 3.3 | 2.1% | 4.5 | 688 |

In another run, under more load, most took twice as long for the same CPU time.

The scoring stages took 4.0% of all tasks' time on `ledger` at 1M in 16 regions, and 2.9% under the first definition (two runs each). They add 0.022 to the replication there, as before.
