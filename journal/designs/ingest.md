# Ingest: identity, placement and speed

All figures are from one 32-core machine that was running other work, often at a load above 100. They show
counts and CPU time well, and wall time badly.

## A batch is its contents

After an unknown outcome the client has nothing but its command line, so the key that makes a retry harmless
has to come from the input. It is a sum of 128-bit row hashes, which ignores the order of rows and how they
are split into files. Validation reads every row anyway, so it costs one hash a row, and a retry of a batch
that did land sends nothing: 0.28 s against 1.14 s for 4M points. A name is optional, and only for `drop`.
The same name with other points, or the same points under another name, is refused rather than guessed at.

Validation first kept every id in memory, which would be 9.6 GB for one client with the full load. Above 2²⁵ ids it now
hashes them into temporary files: 50M points peak at 600 MB.

## How many shards

A lone batch of 4M points should lie on all of 32 nodes. A slice of 3M points, sent beside 399 others, should
*not* be cut 400 ways: that makes 160,000 shards, each two tasks and a file that every region reads. No rule
that sees only the batch can serve both. So a client announces its row count before it validates, and
afterwards sizes its shards for the whole dataset, those on their way included. That gives 32 shards in the
first case and 6 in the second. Slices that arrive one by one are cut finer at first.

## Where they go

With 2,400 shards on 400 nodes, a random choice gives the busiest node about 15 against a mean of 6 (a Poisson
estimate), and rounds 0 and 1 wait for it. Instead shards take consecutive slots on a ring. A client's first
slot is the sum of all earlier claims, read in the transaction that makes its own, so nobody retries. Second
copies are a fresh shuffle in each lap: balanced too, and a lost node's files are spread over many partners.
A drop adds its shards to the dataset's `slots_dropped`. Without that, a rolling window would put every night
in the same place.

`bench/ingest.py WORK --slices 1000`, with 1,000 clients in 20 processes and 8 nodes:

| | |
|---|---|
| First and second copies on each node | 125 and 125, exactly |
| etcd | 3,021 keys, 580 kB; no transaction above 6 operations |
| All acknowledged | 16 s (19 s when all three reads of the others went through the Raft log) |
| A job's snapshot of the 1,000 batches | 0.05 s |

Each client reads the records of all before it, so etcd's work is quadratic: up to 8 CPU seconds a member
here. That is fine for a thousand slices a night, and would not be for ten thousand.

## Speed

The first holder gets a shard from the client, and the second pulls it from the first, so the client's link
carries each byte once. Up to 12 shards are in flight, for a peak of 1.5 GB.

`bench/ingest.py WORK INPUT` alternates an ingest of 20M points on 8 nodes with writing and fsyncing as many bytes
in plain files. At a load of 180 it took 6.1 to 7.4 s against 2.4 to 3.0 s: 0.40 of the disk's speed, short of
cores (the client needs 11 CPU seconds and the nodes 10). Copying each shard into a Python `bytes` under the GIL
was a suspect; removing that moved the share from 0.36, which is within the noise. Two later sets, at
loads of 240 to 460 with about 5 cores to be had, gave 0.27 and 0.33 (ingests of 5.6 to 45 s). The aim of half
is therefore **not shown**: it needs a run on a quiet machine.

## Upkeep

On 8 nodes holding 4M points and their scored result, a killed node's 23 files (210 MB) were back on two hosts
2.8 s later, with the wait set to zero. An idle node uses 1% of a core, scrubbing included. Scrubbing was 4% of
the CPU of a short job, as it read a whole file before earning it; it now earns first, and slows to a sixteenth
while a job writes to the node.

## Verifying at scale

`kestrel verify JOB` sends the sample to the shards. Three things keep it small:

- The result's own claimed k-th distance bounds the search. That is sound, as a wrong list either names a point
  that is not found or omits one that is, and it removes all running state between shards.
- "Every id once" would be a shuffle of 9.6 GB. Two salted 64-bit sums compare the ids of input and result as
  multisets, and 2M ids (all, up to that size) are also compared one by one, so that an error can name one.
- The client only leaves a request in etcd. A Ray driver needs a raylet on its own machine.

It takes about 5 CPU µs a point, so by estimate 15 s for nodes of 3M points each. The largest run was 12.5M
points on 8 nodes, in 21 s of a busy machine.
