# Answering questions where the files lie

## The problem

The job gets faster with more nodes, and the questions about it did not. `score` indexed every shard on the client, at 2.5 CPU seconds for a million points, which is 50 CPU minutes and 125 GB at the full load.
`outliers`, `explain` and `groups` fetched every score and every kept column.

Repeated ids had the same fault. `--on-repeat first`, and every job with keys, passed all of them through the coordinator before it began.
Without the option, the tasks' own check found them, but it runs only on idle nodes. In the recorded jobs it ended at 76 s of 224, 355 s of 547, and 458 s of 609: never before the search.

## Who does the work

| Option | Against it |
|---|---|
| The workers, through a request in etcd, as for `verify` | Analysts have the read-only token, with which they cannot write one. A committed result should also be readable without Ray. |
| The nodes' pages, in Python | Every node would load Arrow into the process that holds its lease. |
| Keep each region's index, and route late points by the plan | It stores every vector twice more for each job that is kept. |
| **The stores, with one more command** | The store now imports the search's crate. |

These were weighed by reasoning, and only the last was built. A request names all the files that one node should go through, so the ids or the queries go to each node once.

- **Late points.** Each node compares its shards with all the queries in one pass, in float32, and gives up a block of 32 points after 8 coordinates if it can. Only the survivors get the contract's distance. Later requests carry the limits found so far.
- **Kept rows** are copied at Parquet's own level, with their levels and the file's schema, into a small file. So the store needs to know no Arrow type, and the client reads the answer as it would the whole file.
  A node tests only for equal integers, or equal hashes of text. The client then applies the true filter, so there is still one definition of `--where`.
- **A bot** has too many ids to tell every node: 36 million, times 400 nodes, even as a Bloom filter of one byte each, is as much as all the kept ids. But its points lie together.
  So the nodes say which rows of their shards lie in a ball around a sample of it, and the client asks for those rows of the kept files. Members that this misses are looked up by their ids, so the ball decides only the time.
- **Repeats.** The ids, or the keys' hashes, are cut into buckets of a sixteenth of a node's memory: 36 at the full load. A worker gathers and sorts each.
  By default that runs beside round 0, and ends the job if it finds any. The job does not wait for it, so the tasks' own check remains the guarantee.
  Giving that check priority would have put three short stages ahead of every region's index.

## What still passes through one machine

- The ids of a group's members, and their kept rows. At 36 million members, we estimate about 1 GiB on the client.
- The kept columns of the batches that `--batch` names, and those of all batches for a `--where` that is only a comparison.
- Every score, for the report's histogram.
- A shard that `--on-repeat first` stores again, and keys that are decimals, through the coordinator.

## Times

`bench/questions.py FOLDER --nodes 3`, with `ledger` at 3M (seed 701) and 9M (703) in 30 batches. The nodes shared three cores with the client and with another job, on a busy machine, so compare CPU seconds and bytes.
Each cell has the earlier client and then this one, asking the same job in turn, once each. **Not run:** 100M points, for want of cores and space, and the search for repeats at any large size.

| Command | Points | Seconds | Of the job | Client's CPU seconds | Client's MiB | Nodes' CPU seconds | MB sent |
|---|---|---|---|---|---|---|---|
| The job | 3M, 9M | 97, 237 | | | | | |
| `outliers --by` | 3M | 4.4 → 3.3 | 3.3% | 2.0 → 1.2 | 304 → 225 | 1.7 → 1.6 | 61 → 5.5 |
| | 9M | 3.2 → 2.8 | 1.2% | 2.4 → 1.2 | 550 → 218 | 3.4 → 3.6 | 179 → 5.5 |
| `groups --members 1 --by` | 3M | 3.4 → 3.9 | 4.0% | 2.2 → 1.7 | 275 → 241 | 0.5 → 1.6 | 59 → 6.7 |
| | 9M | 2.7 → 3.0 | 1.3% | 3.3 → 2.0 | 453 → 280 | 0.7 → 3.1 | 180 → 19 |
| `explain` | 3M | 4.7 → 2.7 | 2.7% | 3.0 → 1.4 | 301 → 186 | 1.2 → 0.8 | 159 → 0.1 |
| | 9M | 3.2 → 1.4 | 0.6% | 4.0 → 0.9 | 484 → 184 | 1.8 → 1.1 | 487 → 0.1 |
| `score` of 1,000 points | 3M | 10.6 → 9.6 | 9.9% | 9.0 → 1.7 | 501 → 260 | 3.1 → 7.3 | 361 → 16 |
| | 9M | 12.6 → 6.6 | 2.8% | 21.5 → 1.3 | 622 → 254 | 6.7 → 14.9 | 1,055 → 17 |

The client's part of `outliers`, `explain` and `score` no longer grows with the points. That of `groups` grows with the bot.
`groups` now costs more CPU time in all, since it reads the shards, and so gains only where the nodes are many.

`outliers --by` with `--batch`, `--where` and `--new-since` gained nothing at first. Its filter passed one point in 550, so the search for a cutoff read every score and id.
Such rare points are now looked up by their ids. At 3M that alone took it from 155 MB to 7.4, and from 418 MiB to 237.

## At 100M points

**The question.** Does each question take under a tenth of the job there, in under 1 GiB on the client? That job's files do not fit on our one machine, so it needs eight of four cores.

**The answer: yes.** These are single runs of the questions in `bench/questions.py`, with seed 4410 in 30 batches, on 32 nodes at commit 888ce7d. The job took 314 s.

| Command | Seconds | Of the job | Client's MiB |
|---|---|---|---|
| `outliers --by card_id` | 3.0 | 1.0% | 471 |
| `groups --members 1 --by card_id` | 13.0 | 4.1% | 718 |
| `explain` of one card | 1.0 | 0.3% | 215 |
| `score` of 1,000 points | 6.8 | 2.2% | 421 |

## Many late points

A node compares each late point with each of its own, which is right for a thousand. For 50,000 against 1.41M points of `ledger`, three nodes took 36 s, and 84 s when the machine was busier. The job itself took 15 to 23 s.

With over 1,500 late points for each node, the client now fetches the shards and indexes them, many together. That is about where the two cost the same, by the times here; it was not searched for.

| Step | Seconds | Client's CPU seconds |
|---|---|---|
| Index on the client, beside the run of 84 s | 21.6 | 17.9 |
| And merge whole lists row by row, in place of one sort of all pairs; beside the run of 36 s | 7.1 and 7.8 | 10.4 and 13.0 |

The answers were equal. The client's peak rose from about 1.2 GiB to 1.4. On over 33 nodes, 50,000 points still go to the nodes. An index in each store would serve both cases, and was not built.
