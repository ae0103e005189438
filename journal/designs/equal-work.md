# Regions of equal work, and a forecast that the plan does not flatter

**The problem.** On 400 separate machines the busiest region took 1.6 times the mean, after `balance` had spent sketches on it. The forecast of a region's work correlated 0.36 with the truth,
and the forecast of replication was 1.71 for a job that came to 1.98.

## How we measured

[A throwaway program](equal-work-rig.patch) runs the real round 0 on a stream of generated points, all 1.2 billion at the full load. Its `ledger` has the package's distribution, but other random numbers.
It then routes a thinned copy, finds home radii at the ranks that stand for the 20th, chooses each border's cheapest rule as the exchange of `08b52fe` does, and counts the sketches.
A region's *work* is that count under `balance`'s model of time. **So the figures below are counts and a model, not timed jobs.** On `ledger` 30M, thinning by four added 2% to the count.
Timed joins on 150M points rose as the 0.73th power of the model's price, with 14% of scatter on a shared machine.

## The causes

- **Crossings had about an eighth of a region's load, and cause three quarters of its work.** The descent charged 0.3 of a share that the outline guessed at 0.43.
  It now takes the share from its own count of crossings, and charges all of it to a region that has a host to itself.
- **The faces shunned the probes.** Each sampled row borrowed its radius from two nearby probes. So the descent steered away from the probes with long radii, and the forecast then counted those same probes.
  It was 3 to 8% short of sketches with 100 regions or more. Those radii correlated only 0.45 with the true ones. Now all the rows of a cloud have one radius.
- **A region's forecast came from its ten probes.** It now comes mostly from the descent's count over its 900 rows.

## Before and after

The busiest region is given over the mean. *Shifted* is the same once each border may move 15% of its work either way, which stands for the choice of its thin side. Each row is one run.

| | Regions | Busiest | Shifted | Sketches a point | Their forecast's error | A region's forecast: correlation |
|---|---|---|---|---|---|---|
| `ledger` 1.2B, seed 2027 | 398 | 1.82 → **1.42** | 1.43 → **1.13** | 3.93 → 4.02 | −7.6% → **+0.7%** | 0.30 → 0.52 |
| `ledger` 150M, seed 7 | 100 | 2.01 → 1.38 | → 1.16 | 2.67 → 2.77 | −4.9% → −3.3% | 0.58 → 0.64 |
| `ledger` 150M, seed 11 | 100 | 1.46 → 1.28 | → 1.06 | 3.13 → 3.17 | −3.4% → −0.5% | 0.65 → 0.51 |
| `ledger` 30M, seed 108 | 30 | 1.38 → 1.17 | → 1.03 | 1.98 → 2.00 | +0.4% → −0.2% | 0.84 → 0.78 |
| `ledger` 30M, seed 2108 | 30 | 1.26 → 1.27 | → 1.15 | 1.70 → 1.69 | −1.4% → −2.3% | 0.72 → 0.64 |
| `encoder` 24M | 64 | 1.25 → 1.15 | 1.03 → 1.00 | 2.35 → 2.39 | +1.2% → +1.5% | 0.43 → −0.55 |

The correlation says little once the plan evens out what it can foresee. Equal work costs up to 4% more sketches, and light regions grow: to 1.9 times the mean on `encoder`, within what memory allows.
At the full load the bot's nine regions fill their memory and are nearly idle, so no plan reaches 1.0.

**Smooth clouds lose a little.** Their outer radii are longer, which one radius does not show. The price of a crossing, `CROSSING_COST`, is a compromise at 0.55:

| The busiest region | The old plan | 0.45 | 0.7 | 0.9 |
|---|---|---|---|---|
| `bell` 8M in 24 | 1.08 | 1.13 | 1.17 | |
| `tails` 8M in 24 | 1.09 | 1.11 | 1.14 | |
| `ledger` 150M, seeds 7 and 11 | 2.01, 1.46 | 1.45, 1.25 | | 1.42, 1.31 |

Each step at the full load: the whole guessed share took the busiest from 1.8 to 1.58, one radius with level loads to 1.49, and the counted share to 1.42. `plan` takes as long as before, 8 to 9 CPU seconds for one draft.

## The recorded forecast of 1.71

| | Replication |
|---|---|
| The recorded forecast | 1.71 |
| The same planner, on another sample of that distribution | 1.79 |
| With faces that do not know the probes: ten plans | 1.83 to 1.87 |
| The real job with each border's cheapest rule, [as estimated](../measurements/balance-or-forecast.md) | 1.88 to 1.95 |

So about 0.08 was the luck of the sample and its 4,096 probes, and about 0.05 the bias. What is left lies mostly in refinements and details, whose shares were fitted on 24 regions. That is not mended, nor is the luck:
twice the probes would cost each machine 1.6 s more.

**Seed 108 at 30M does not seem to be the forecast's error.** On its own files, the forecast was 1.96 sketches a point and the count 1.94. At 3M a real job came to 1.78, forecast as 1.83.
The job that reached 1.93 ran on a cluster, which spends its room under the limit on helpers: the calm job on 128 machines spent 0.2 so. We did not run it again to see.

## What failed

| Guess | What happened |
|---|---|
| A radius for each row, from its four nearest in the sample | It correlates 0.83 with the true one, and tells a region's sketches to 7%. But a sketch costs less where radii are long, so the busiest region was 1.75. It saved under 1% of the sketches, and took 1.5 s. |
| Its square root, or [that of a smoother distance](equal-work-sparseness.patch) | Up to 0.04 better on smooth clouds, and up to 0.2 worse on `ledger`. |
| Weighing a crossing by its row's forecast cost | 1.53 and 1.29, against 1.46 and 1.29. |
| Four times the sample or the descent, or a wider kernel, finds borders that fewer balls cross | 1% at most. |
| No region over 1.45 times the mean in points | `encoder` was back at 1.25. |

## Room for lost hosts

A plan keeps room for 2% of its hosts, rounded, at five times their share of the input for each after the first. Under 75 hosts that changes nothing. At 400 it adds 0.09, and a forecast above about 1.85 gives up machines.
With the bytes of the exchange of `08b52fe`, seed 2027 is just over that, and gets 369 regions from a second draft. With sides and finer sketches it gets 387, at 1.84. Machines buy little room: those 7% save about 0.03.

## Nodes of different sizes

A job was sized for its smallest node's cores and memory. It now leaves out up to a quarter of the nodes, the smallest, if the rest are faster by the planner's model. So a small node costs no more than switching it off, by that model.
We did not time it. Regions of different sizes for different nodes are not built: the schedule would have to know each node's size, and to find a large node for a large region that is lost.
