# A replayed day, and nights on many batches

Each figure is from one run.

## A whole day is replayed

The nightly script ran on three nodes of 4 GiB, which shared four busy cores. The first feed had 3,000,000 rows of 8 dimensions with keys. The second had them all again, and 401 new ones, one of them a fraud.

The script exited with 0 after 377 s. It left out 3,000,000 rows, verified the result, and listed the fraud's card first.
The largest worker peaked at 916 MiB, and the others at about 515. The file of the rows that were left out had 2,650 bytes.

## `bench/many_batches.py`

It ran on 16 cores of an idle AMD EPYC, with etcd 3.4, eight nodes of one core, and ten clients. Each day has 400 batches, and each batch after the first day has a repeat.

| Step | Batches | Seconds | CPU seconds: clients, nodes, etcd | MB: client, node | etcd: requests, log entries, MB sent |
|---|---|---|---|---|---|
| 400 ingests | 1,200 | 6.7 | 33, 21, 12 | 211, 187 | 16,575, 5,634, 35 |
| 400 ingests | 12,000 | 23.8 | 31, 108, 32 | 211, 289 | 14,612, 5,638, 35 |
| `batches` | 1,200 | 0.4 | 0.3, 0.3, 0 | 118, 187 | 2, 1, 1 |
| `batches` | 12,000 | 1.4 | 1.2, 3.1, 0.2 | 222, 289 | 19, 1, 9 |
| `run` | 1,200 | 12.1 | 0.5, 27, 0.5 | 118, 336 | 234, 35, 6 |
| `verify` | 1,200 | 4.7 | 0.8, 16, 0.2 | 146, 342 | 81, 26, 1 |
| `outliers` | 1,200 | 3.2 | 3.6, 1.8, 0.1 | 275, 331 | 50, 3, 1 |
| 400 exports | 1,200 | 3.9 | 22, 2.3, 1.5 | 232, 331 | 1,232, 801, 42 |
| A `run` that 400 orphans refuse | 1,200 | 1.9 | 0.8, 1.3, 1.1 | 189, 189 | 881, 846, 1 |
| `adopt --all` | 1,200 | 15.4 | 7.2, 23, 11 | 189, 192 | 13,194, 4,595, 21 |
| `expire` of a day | 1,200 | 1.1 | 0.6, 1.3, 0.6 | 206, 289 | 574, 436, 3 |

On the other 16 cores, 29,000 batches were written straight to the disks and the catalog. Then 1,000 ingests took 95 s, and etcd sent 274 MB.

Both runs were cut off in `run` by a time limit, after roughly 170 s and 480 s.
The job at 12,000 has 14.5 times as many batches with a repeat, so linear growth would give about 175 s, but that is no proof of it.
In two profiles at 4,619 batches, the coordinator was fetching each affected batch's files, and a node was listing its own folders.

## A whole night at 12,000 batches

The same script, with its defaults, ran once on `01c6a606`. It shared 32 cores with other work, at a load of 50 to 150, so its times are rough. Every answer was right.
Each cell has the figure at 1,200 batches, and then at 12,000.

| Step | Seconds | Clients' CPU | Nodes' CPU | Client MB | Node MB |
|---|---|---|---|---|---|
| ingests | 20.8, 44.6 | 32.1, 31.3 | 23.5, 65.2 | 177, 175 | 157, 244 |
| batches | 0.3, 1.4 | 0.3, 1.3 | 0.2, 4.0 | 82, 186 | 157, 244 |
| run | 29.0, 496.8 | 0.4, 2.7 | 32.4, 873.9 | 83, 186 | 408, 554 |
| run again | 2.4, 6.1 | 2.3, 16.2 | 1.6, 16.6 | 149, 231 | 345, 497 |
| verify | 6.0, 63.0 | 0.6, 1.2 | 11.0, 175.7 | 102, 186 | 375, 509 |
| outliers | 2.9, 3.8 | 3.4, 4.0 | 1.2, 7.3 | 229, 242 | 360, 434 |
| report | 2.9, 5.1 | 2.9, 5.4 | 1.2, 9.4 | 211, 299 | 360, 434 |
| status | 0.4, 1.5 | 0.3, 0.8 | 0.3, 5.7 | 85, 186 | 360, 434 |
| exports | 4.9, 24.8 | 15.6, 100.0 | 2.0, 35.7 | 194, 362 | 360, 434 |
| start restored | 3.4, 7.5 | 0.5, 0.7 | 7.5, 20.3 | 151, 210 | 157, 243 |
| list orphans | 1.1, 0.8 | 0.5, 0.5 | 1.8, 7.9 | 151, 210 | 186, 272 |
| refused run | 1.5, 1.4 | 0.8, 0.7 | 0.9, 5.9 | 151, 210 | 190, 246 |
| adopt | 17.6, 25.9 | 7.1, 8.6 | 15.5, 53.8 | 151, 210 | 181, 269 |
| expire | 0.8, 2.9 | 0.5, 2.2 | 0.5, 5.9 | 171, 289 | 244, 295 |
| delete, collect | 6.2, 14.6 | 0.6, 1.0 | 5.4, 25.5 | 171, 289 | 244, 298 |

Only `run` grew clearly more than tenfold in time: 17 times, for 14.5 times as many batches with a repeat. The nodes' CPU includes their maintenance, which passes over every folder every two seconds. No night has run at 30,000.

One part does grow as a square. Each batch is a shard with tasks of its own, four nodes take a step of the schedule for every few tasks, and each step lists all that are left.
In the simulation a step took 0.3 ms with 1,200 shards and 1.9 ms with 4,800, and there were three times as many steps. One step allocates 0.4 MB with 1,200 shards, and 5.1 MB with 12,000.
We did not measure its share of the 497 s. The schedule finds its needs afresh at each step so that it need remember no loss, and to keep them between steps is no small change.
