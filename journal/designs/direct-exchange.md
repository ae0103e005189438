# Spending bytes on time: the direct exchange

*Superseded by [half-depth-exchange.md](half-depth-exchange.md). The code described here is at `7134446`.*

**The problem.** The exchange in [exchange.md](exchange.md) was built to copy little on connected data. On `cards` it leaves most of the
limit unused (1.1 of 2), and at large sizes it costs time. In a run of 384M points on 128 nodes, the four stages after `home` took 19 s of
53, for 4.7 CPU s on the mean node. They are tied to the node that ran `home`, and their work lies in the third of the regions
that are pieces of a cut merchant. Each open point is searched for twice: by `support`, and again by `finish` among the borrowed points.

**How it was measured.** 1.2 billion points do not fit one machine. A throwaway program drew `cards` on the fly, ran round 0 on a true
32nd of it, and then ran every real task, on one thread and with files in memory, for the regions of one top cluster in 15
(78M points, 2,400 shards, a plan for 400 workers). Those are the *sampled* figures here and in [full-load-plan.md](../measurements/full-load-plan.md).
They leave out the network and the disk, and the letters of other clusters' outliers. Each is one run on a shared Xeon, where times vary by about 15%.
*Spans* come from dealing those times to 400 simulated nodes, with a barrier after each stage.

## Options

| | Replication | Verdict |
|---|---|---|
| Cut the merchants finer: 2,069 regions in place of 1,664 | 1.23 against 1.17 (forecasts) | The chain after a lost host fell from 6.5 to 5.2 s, but a node's later work rose from 7.6 to 9.9 s. No. |
| Keep sketches, and name the pairs so that `finish` need not search | about 1.22 (estimate) | Saves an estimated 1 s a node, and no stage. Not built. |
| Send a halo with the move home | about 1.5 (estimate) | Needs each point's radius before any search; they vary threefold in one merchant. Not built. |
| **Send each visit as a whole query, and answer with ids and distances** (`5aee8ce`) | 1.53 for the same regions | Kept, where it is affordable. |

Below, both columns are the same 100 sampled regions, and gave the same digest. So did every other cutting of those points.

| | Frugal | Direct |
|---|---|---|
| `support`, `tighten`, `reach`, `finish`: µs a point | 0.95, 0.12, 0.15, 0.60 | 0, 0.08, 0.94, 0.15 |
| Bytes a point after the move home | 19.5 | 41.7 |
| Simulated span of those stages, s | 9.0 | 6.6 |
| The longest region's part in them, s | 3.7 | 2.9 |

On the 128 nodes the job went from 53 s to 39 to 46 s in three runs, at a replication of 1.11 to 1.27. The search and the scheduler
also changed in between, so that gain is shared. On 10 nodes of one machine, `cards` 24M gave one digest and the same top 2,000 outliers
by both exchanges, and passed the independent verifier.

## The rule

The planner forecasts both, and takes the direct one if it is faster, fits memory, and stays under **0.725 of the limit**. The rest is for
the forecast's error (0.04 either way in those runs, and 0.07 under a run that lost a host) and for retries. With no limit it is nearly always direct. With `--regions`
and a limit it is always frugal, since there is then nothing to measure the slack by.

At 1.2 billion points the finest plan's forecast is 1.44, 1.53 and 1.55 on three seeds, against a budget of 1.45. Falling back to sketches would
be a cliff, so the planner first tries larger pieces, which have fewer walls. That gave 1.41 and 1.44, for one more draft (about 0.7 s). On the 128 nodes, 453 regions at
1.11 took 41 s, and 541 at 1.27 took 39 and 46 s: **smaller pieces bought no time in an undisturbed job.** We keep them for the shorter
chain after a loss, which is simulated (5.2 against 6.8 s for the longest region under the frugal exchange) and not measured.

## Details

- The stages are the same, so the scheduler knows nothing of this. `home` sends empty letters, from which the scheduler learns who will
  write to whom; `support` returns at once; `tighten` packs the queries; `reach` answers; `finish` merges. The two idle steps cost about 1 s on 128 nodes.
- An answer is at most k pairs, so nothing grows beside a bot, and no query is asked twice.
- A distance travels as all 64 bits. A float32 would do for the output, but not for breaking ties.
- A query's limit is its leading 32 bits, rounded up.
- The open points' file has three keys, so that `tighten` reads no lists and `finish` no vectors.

**Not tried.** Predicting a packed coordinate from the others might take a query from 70 bytes to 52 (an estimate from the merchants' noise).
An answer could name a neighbour by its place among the queries that came the other way, and drop the distance: about 14 bytes a point fewer.
