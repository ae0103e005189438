# The full load on connected data

**Problem.** [The full load](full-load.md) had run only on `cards`, whose clusters make it easy. On `ledger` the earlier exchange could not keep to a replication of 2 on
400 nodes at all. The aims were 8 minutes with a host lost, replication under 2, workers busy 70% of the time, and a straggler ratio of 1.3.

**It now runs and is exact, and it misses all four aims.** Each row is a single run on virtual EPYC machines, with default options, and passed `kestrel verify --quick --top 200`.

| Points | Nodes | Commit | Lost in round three | Seconds | Replication | Without thefts | Forecast | Busy | Straggler |
|---|---|---|---|---|---|---|---|---|---|
| 50M | 32 of 1 GiB, on 4 machines | `8294476` | nothing | 179 | 1.95 | 1.52 | 1.47 | 55% | |
| 234M, with scores | 78 of 4 GiB, on 13 | `0d1516b` | nothing | 386 | 1.90 | 1.49 | 1.45 | 59% | 1.38 |
| **1.2 billion**, with scores | 400 of 4 GiB, on 67 | `837c534` | a host of 6 nodes | **1,219** | **2.16** | 2.07 | 1.79 | 30% | 1.75 |
| 200M, with scores | 1,000 of 1.5 GiB, on 66 with 434 cores | `837c534` | a host of 15 nodes | 319 | 2.01 | 1.99 | 1.87 | 4% | 10 |

At 234M, workers peaked at 1.4 to 2.1 GB, and a node's disk at 8.8 times its share of the input, of which 2 is the stored dataset. With 1 GiB nodes the one host that we watched had a peak of 912 MiB.

## Where the full load's time and bytes went

Ingest took 28 s at most on any host, planning about 10 s, and `verify` 38 s. The plan had 399 regions of 15 parts each. Of 145,000 CPU seconds, `match` took 100,000, `search` 19,000 and `sketch` 7,000.
A point was sketched for 4.0 regions. Had every node been busy throughout, the job would have taken 364 s, which is what the planner forecast (366 s).

| Bytes for each point (its own size, with its id, is 104) | |
|---|---|
| Moving home, and the id check | 81.5 and 6.0 |
| Sketches | 51.7 |
| Survivors, refinements and estimates | 13.4 |
| Details and answers | 40.1 and 17.1 |
| Copies of indexes for thieves | 9.5 |
| Scores, and the rest | 5.3 |

Two things made it three times as long as that, and a third took it over the limit.

1. **There were no bytes to steal with.** A region's `match` took 248 s in the mean and 540 s at most. [Stealing](../designs/stealing.md) evens that out with what the limit leaves over, and here
   the forecast, its margin and the reserve for a loss left next to nothing. Four regions were shared before round three, which began at 687 s.
2. **One lost region was rebuilt alone.** Five of the six lost regions were each shared by 3 to 12 nodes, and done by 811 s. That spent the reserve, so the sixth ran on one node until 1,119 s while
   the other 393 waited. That was about 310 s of an estimated 440 that the loss cost. `kestrel status` promised an early end all that while.
3. **The forecast was a tenth low.** It is within 5% at 20M points, where it was checked. Less the traffic that the loss caused, we *estimate* 1.99 and 780 s for an undisturbed run.

So at this size the limit and the clock pull against each other, and the job got neither: it held back thefts to stay under 2, and went over all the same.

## On 1,000 nodes

The limit allowed 214 regions, so four nodes in five had no region, and again there was almost nothing to steal with. The host was lost at 215 s, and its regions were rebuilt by 280 s.
The forecast time was 100 s. The nodes shared 434 cores, so their busy share is understated. One other node went down unbidden at 21 s and came back; we did not find out why.

## What to try next, in order

- Divide the reserve evenly among the lost regions, since the last of them sets the time. And once the limit is out of reach, stop paying time for it.
- Make a theft cheap. A thief takes the whole index, unpacked, for as little as one part.
- Give lost work to a host that was left idle, and compare that with using it from the start.
- Cut the reverse join, which is most of `match` ([the join](../designs/join-and-planes.md)).

## Wrong guesses

- **That larger regions would copy less.** They do on a fixed number of regions. But 400 regions have more neighbours each than 78, and 1.45 became 1.79 with the same points on a node.
- **That a reserve shared first come, first served would do.** On one machine a loss is one region, so no test had lost regions compete for it.
