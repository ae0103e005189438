# Earlier figures, and every case beside other libraries

[The manual](../../docs/benchmarks.md) gives each current figure once. This is its fuller page as it stood when the sweep came in.

## Beside other libraries

`make peers` prints the wall time of `kestrel.knn` beside the best exact library for each case, building included, and checks both
sides' answers. Run it on your own machine: the ratios depend on the processor, and above all on the data.

These are medians of three alternate runs on 4 cores of a Xeon with AVX-512 that **other work was sharing**, so they are rough: Faiss took from 21 to 39 s
for Fashion-MNIST, in no order of k. The ratio is the peer's wall time over ours. `bench/embeddings.py` makes the sentences, for `make peers EMBEDDINGS=FOLDER`.

| Case | Kestrel, s | CPU s | Best peer | Its s | Its CPU s | Ratio |
|---|---|---|---|---|---|---|
| uniform, 5M × 2, k = 1 | 1.55 | 5.07 | pykdtree | 5.94 | 17.5 | 3.8 |
| uniform, 5M × 3, k = 15 | 3.22 | 11.9 | pykdtree | 30.3 | 105 | 9.4 |
| sentences, 100k × 384, cosine, k = 15 | 3.63 | 13.2 | Faiss | 56.9 | 206 | 15.7 |
| sentences, 40k × 768, cosine, k = 15 | 1.26 | 4.35 | Faiss | 16.4 | 56.9 | 13.0 |
| sentences, 100k × 384, cosine, k = 500 | 9.6 | 36.9 | Faiss | 36.5 | 145 | 3.8 |
| noise, 50k × 768, k = 15 | 2.28 | 8.21 | Faiss | 19.7 | 75.8 | 8.6 |
| noise, 30k × 1,536, k = 15 | 2.78 | 9.02 | Faiss | 14.2 | 53.8 | 5.1 |
| Fashion-MNIST, 70k × 784, k = 15 | 2.61 | 8.57 | Faiss | 39.2 | 156 | 15.0 |
| Fashion-MNIST, 70k × 784, k = 100 | 3.53 | 12.1 | Faiss | 20.7 | 82.6 | 5.8 |
| Fashion-MNIST, 70k × 784, k = 1,000 | 12 | 46.9 | Faiss | 26.9 | 106 | 2.2 |
| 1,000 queries against 60k × 784, k = 100 | 0.327 | 1.3 | Faiss | 0.484 | 1.73 | 1.5 |
| 1,000 points × 384, k = 15 | 0.00584 | 0.0169 | Faiss | 0.00549 | 0.022 | **0.94** |
| 1,000 points × 3, k = 15 | 0.00214 | 0.00389 | pykdtree | 0.000892 | 0.00361 | **0.42** |
| 1,000 queries on a built index of 1M × 3, k = 15 | 0.00518 | 0.0146 | pykdtree | 0.0045 | 0.018 | **0.87** |
| noise, 300 × 768, k = 5 | 0.00278 | 0.00538 | Faiss | 0.000921 | 0.00387 | **0.33** |
| noise, 2,500 × 128, k = 30 | 0.0265 | 0.0784 | Faiss | 0.0173 | 0.0695 | **0.65** |
| noise, 5,000 × 384, k = 15 | 0.0638 | 0.191 | Faiss | 0.0921 | 0.365 | 1.4 |
| noise, 20,000 × 64, k = 10 | 0.168 | 0.453 | Faiss | 0.663 | 2.09 | 3.9 |
| noise, 10,000 × 3,072, k = 50 | 2.26 | 7.65 | Faiss | 3.29 | 12 | 1.5 |
| 10 queries against noise, 200k × 256, k = 10 | 0.0317 | 0.117 | Faiss | 0.0221 | 0.0877 | **0.70** |
| 5,000 queries against noise, 200k × 256, k = 10 | 1.45 | 3.71 | Faiss | 3.31 | 12.6 | 2.3 |
| 100 queries against noise, 500k × 96, k = 10 | 0.081 | 0.248 | Faiss | 0.101 | 0.348 | 1.2 |
| uneven clusters, 40k × 200, k = 25 | 1.27 | 4.77 | Faiss | 5.91 | 22.6 | 4.7 |
| noise, 200k × 8, k = 10 | 0.387 | 1.02 | pykdtree | 14.3 | 50.3 | 37.1 |
| float64, 10k × 2, k = 5 | 0.00959 | 0.0182 | pykdtree | 0.00412 | 0.0168 | **0.43** |

Kestrel loses the cases in bold, all of which take under 40 ms. The peers do not round or break ties as brute force does.
From 96 dimensions on, Kestrel may multiply all pairs as bytes, which takes two to three times as long with AVX2 as with AVX-512.

## CPU time

These are the CPU seconds of `kestrel knn INPUT OUT --regions R`, with 24 dimensions and k = 20, on 32 otherwise idle virtual EPYC cores with AVX2.
Each is the median of three runs at `0af726a`, made in turn with those of release `08b52fe`. [The journal](../measurements/cpu-time.md) has every run, and each stage.

| Data | Regions | CPU seconds | Their range | Share of `08b52fe`'s | Replication |
|---|---|---|---|---|---|
| `ledger`, 20M | 64 | 1,618 | 1,617 to 1,640 | 0.85 | 1.88 |
| 17.8M neighbouring points of a `ledger` of 1.2 billion | 32 | 1,119 | 1,107 to 1,182 | 0.86 | 1.49 |
| An encoder's output, one cloud, 10M | 32 | 375 | 351 to 387 | 0.92 | 1.53 |
| The same, with each card's purchases close together | 32 | 179 | 177 to 187 | 0.98 | 0.99 |
| `cards`, well-separated clusters, 20M | 64 | 177 | 171 to 181 | 1.01 | 0.77 |

Those runs predate the sweep. These have it, and are medians of three, made in turn with `99d274fb`. [The journal](../measurements/where-the-time-goes.md#on-one-machine) has every run.

| Data | Regions | Threads | CPU seconds | Their range | Share of `99d274fb`'s |
|---|---|---|---|---|---|
| The 17.8M neighbouring points | 8 | 16 | 829 | 825 to 904 | 0.62 |
| An encoder's output, 10M | 8 | 8 | 262 | 259 to 280 | 0.70 |
| `ledger`, 10M | 30 | 8 | 379 | 364 to 397 | 0.83 |

## On many machines

These jobs ran on virtual AMD EPYCs, with k = 20 and scores, and are timed from submission to commit by [`bench/fleet.py`](../../bench/README.md#on-separate-machines).
The data is `ledger`: synthetic card transactions in 24 dimensions, with a bot among them. One host is killed in round three of each job, unless the row says otherwise.
[Replication](../../docs/replication.md) is the bytes that tasks exchange about points, divided by the input's size.

| Points | Nodes of one core | Seconds | Replication | |
|---|---|---|---|---|
| 1.2 billion, of another seed | 400, on 400 hosts | 540 | 1.67 | Zen 5 held to AVX2, with the sweep. The three hosts of etcd had four cores. [Where the time went](../measurements/where-the-time-goes.md#after-the-first-remedies). |
| 1.2 billion | 400, on 400 hosts | 747 | 1.93 | At `888ce7d`. 369 hosts had only AVX2. `kestrel verify` took 125 s. |
| The same | 400, on 400 hosts | 508 | 1.92 | Zen 5 with AVX-512, at `896a8ee`. `kestrel verify` took 120 s. |
| 1.2 billion, of easier data | 398, on 398 hosts | 806 | 1.71 | Those machines and that commit. Eight hosts were lost at different moments, and a ninth had broken links. |
| 1.2 billion | 400, on 80 hosts | 426 | 1.92 | |
| 1.2 billion, of harder data | 400, on 80 hosts | 548 | 1.98 | |
| The same | 400, on 80 hosts | 431 | 3.21 | Another host also failed, in round one. |
| 300M | 100, on 100 hosts | 657 | 2.01 | AVX2, at `b0130cb`. A rack of five was also lost, with the coordinator. 555 s and 1.48 with no loss, under a limit of 1.6. |
| 384M | 128, on 128 hosts | 653 | 1.99 | 569 s with no host lost. |
| 200M | 1,008, on 48 hosts with 384 cores | 147 | 1.92 | |

Each row is one run, on machines whose speeds differ up to twofold. Those that name no commit are of `04d7567` or earlier. The nodes of one host lend each other their cores, so several small nodes on each host do better than one.
The machines of the first row were busy for 54% of the time; [the journal](../measurements/four-hundred-machines.md) says where the rest went.

## What a loss costs

These are single runs of 30M points, on hosts that shared one machine of 32 cores. [The journal](../measurements/lost-racks-and-hosts.md) says why separate machines would lose more time.

| Lost, with the disks | Seconds | With no loss | Replication |
|---|---|---|---|
| One host of 30, on `ledger` | 80 to 87 | 78 | 1.54 to 1.64 |
| The same on an encoder's output | 66 to 73 | 61 | 1.67 to 1.80 |
| A rack of five among 40 hosts, on `ledger` | 105 to 128 | 121 | 1.64 to 2.01 |
| Four of those 40, with 30 s of notice | 107 | 121 | 1.85 |

## How much it copies

| Data | Regions | Replication, in three runs |
|---|---|---|
| `ledger`, 20M | 64 | 1.68 to 1.73 |
| An encoder's output, one cloud, 20M | 64; 400 | 1.73 to 1.96; 2.63 to 3.05 |
| The same with 14 inputs that all matter, 20M | 64 | 2.61 to 2.69 |
| `cards`, well-separated clusters, 50M | 1,000 | 0.88 to 0.89 |

These runs fixed the number of regions. By default Kestrel takes fewer where that keeps it under 2.

The journal has the other runs, [beside libraries](../designs/library.md) and [on many machines](../designs/even-hosts.md).
[The list of benchmarks](../../bench/README.md) has the command behind each figure.

## Notice, simulated

In the simulation of a recorded job on 100 machines, ten were taken in turn and none came back:

| | Time | Replication | Finished tasks run again |
|---|---|---|---|
| Undisturbed | 483 s | 1.62 | 0 |
| With 30 s of notice | 491 to 514 s | 1.82 to 1.84 | 0 |

`cargo test --release -p kestrel-scheduler notice::a_tenth -- --nocapture` prints such jobs with notice.

## Copysets

These figures are for 400 hosts with 2,400 shards in two copies:

| | Scattered | In copysets |
|---|---|---|
| Pairs of hosts whose joint loss loses a shard | 3.0% | 0.75% |
| Shards that such a pair loses | 1 | 4 |
| Hosts that send a lost host's 12 shards | 12 | 3 |
| Shards that the busiest of them sends | 1 | about 5 |

The three hosts that are left each hold a third more, until the lost one returns or is replaced.

## Smaller figures

- `verify`, with the defaults, 24 dimensions and k = 20, took 68 s for 3M points on each core of a 2.8 GHz Xeon. The cost of float64 is from `bench/float64.py` on that machine.
- An idle node takes about 100 MiB, and its host 30 MiB more. With 1,000 nodes, the coordinator and each member of etcd use about half a core.
- The sizing for 64 dimensions was scaled by the size of a point (264 bytes for 104), and from a job of 600,000 points in 30 regions. A job's disk is about 9 times a node's share of the input.
