# The exchange at half depth

**Question.** How can regions complete each other's lists on connected data, in about half the bytes?
**Answer.** Send one end of each pair, a few bits at a time, and search in both directions. This replaces the exchange of
[exchange.md](exchange.md) and [direct-exchange.md](direct-exchange.md). The method and its proof are in `crates/rounds/src/exchange`.

## The problem

The limit is 208 bytes for each point of 24 dimensions, and moving it home took 96 with the id check. On `ledger` at 20M points and
64 regions the earlier exchange (`7134446`) added 208 more: 7.3 sketches of 15 bytes, and 1.3 whole points of 74. Both ends of most crossing pairs
travelled, each was sketched to 3% of its radius although four in five sketches found nothing, and the receiver of a whole point searched a third time.

## Options

| Design | Verdict |
|---|---|
| **Half depth with a rule for each pair of regions** | Built. 7.3 sketches a point became 3.3. |
| The midpoint method of molecular dynamics: send each point to every region within half its radius | About 3.0 sketches (an estimate). But a region must then join strangers with strangers, both blurred, and a pair has three parties. Not built. |
| One way only: for each pair of regions, one sends everything | The rule can choose this, and does where no plane parts the two. It replaces the special case for blobs of noise. |
| Rules from the plan's sample | 230 sampled points a region cannot fit 80,000 pairs. Regions exchange small profiles instead, for 0.4 bytes a point. |
| One sketch at 5%, with no refinement | 117 bytes against 101, by arithmetic. Not built. |
| A greedy cover of the crossing pairs | Needs both regions to know each other's candidates, and so another pass. A fixed rank needs nothing. See below for what it costs. |

## Tuning

`ledger`, 1.5M points on 16 regions, bytes a point. Every row has one digest. `match` is CPU µs a point on a busy machine, with the first
version of the join, beside about 7 for the home search. These runs are before the better coder of [codec.md](codec.md) and before rounded answers.

| Change from the first version | Replication | Sketches | Refinements | Details | Answers | `match` |
|---|---|---|---|---|---|---|
| None: error up to 0.177 radii, support radius up to the 0.9 quantile, rank by depth | 1.997 | 26.9 | 9.6 | 43.9 | 26.6 | 17 |
| Error up to 0.12 | 1.993 | 29.9 | 8.7 | 42.1 | 26.0 | 16 |
| Error up to 0.28 | 2.026 | 22.8 | 11.5 | 47.8 | 27.8 | 22 |
| No shrinking of radii by rough distances | 2.180 | 26.9 | 9.6 | 46.0 | 43.5 | 19 |
| Quantile 0.7 | 2.130 | 33.9 | 10.6 | 44.8 | 31.0 | 16 |
| Quantile 0.97 | 1.965 | 24.7 | 9.3 | 45.3 | 24.7 | 24 |
| Profiles from one point in 8, not 32 | 1.996 | 26.9 | 9.5 | 43.8 | 26.7 | 18 |
| Rank by depth less the radius | 1.970 | 26.9 | 9.0 | 40.3 | 27.9 | 19 |
| ... less twice the radius | 1.980 | 26.9 | 9.1 | 40.2 | 28.9 | 16 |
| ... over the radius | 1.978 | 26.9 | 9.1 | 41.0 | 28.1 | 16 |
| Depth less the radius, and reverse search to 1.3 support radii | 1.932 | 26.9 | 8.2 | 38.9 | 26.4 | 26 |
| **Depth less the radius, and quantile 0.97** | 1.923 | 24.7 | 8.4 | 39.7 | 26.6 | 24 |
| The same, quantile 0.995 | 1.917 | 22.6 | 8.9 | 41.2 | 26.2 | 32 |

With the faster join, on 6M points and side by side on one machine: the 0.97 quantile against 0.9 gave 1.706 against 1.755, for 21.0 µs against 19.2;
an error of 0.08 against 0.14 gave 1.767 against 1.755, for 14.2 µs against 15.3. We kept 0.97, and took 0.11.

Keeping at most 2k + 16 candidates for a sketch, or 20k + 16, changed no bytes; the first took `measure` from 2.0 to 3.4 µs.

**How far from the best?** In one of those runs we compared what travelled with the final graph, for each point:

| | Whole points | Answers |
|---|---|---|
| Both ends of every crossing pair | 0.90 | |
| Sent | 0.66 | 2.65 |
| Of those, the ones that reached a final list | 0.53 | 2.10 |
| Were the true degrees known, and the end of higher degree sent | 0.43 | 1.67 |

So a fifth is the slack of radii and sketches, and another fifth is the fixed rank. Each would take a further pass to win, for about 0.05.

## Rounded answers

An answer took 7.7 bytes, of which 6.2 were the exact squared distance. The output needs only a float32; the rest was there to break ties.
Now `answer` tells the float32, `merge` finds the values that are equal and come from different sources, and only those are asked for again.
Answers fell from 26.6 to 16.7 bytes a point, and the ties cost under 0.02. The price is two more stages, and 0.9 µs a point. The direct exchange still tells all 64 bits
(the sketch exchange did so at `5cbdd88`).

## Balance, memory and disk

The first runs with one region of 1.6M points for each node (`ledger` 50M, 32 nodes of 1 GiB) showed four faults that small regions had hidden.

| Fault | Cause | Remedy | After |
|---|---|---|---|
| Workers outgrew 1 GiB, and the job never ended | One sender's matches were held at once, and `merge` held four copies of the answers | Search 32,768 points at a time; one block for each sender; free the search's tables | Peaks of 0.7 to 1.1 GiB |
| One part of `match` took 97 s against a mean of 12 | A sender's points all went to one part | Divide a long border among the parts | 26 s against 8 |
| A stolen part handed back 200 bytes for each of its region's points | Candidates were stored as float32 and plain positions | Store them as they travel | 30 bytes a point of replication became 2.4 (with fewer thefts too) |
| The busiest region's `match` was 2.4 times the mean | The rule minimised bytes alone, and where two rules tied it loaded either side | Price a point by its receiver's load | See below |

The price is the ratio of the two regions' loads to some power. `ledger` at 3M on 24 regions, four seeds, as the busiest `match` over the mean, with the replication:

| Power | | | | |
|---|---|---|---|---|
| 0 | 1.44 (1.679) | 1.70 (1.558) | 1.36 (1.921) | 1.70 (1.792) |
| 0.5 | 1.43 (1.682) | 1.75 (1.562) | 1.37 (1.923) | 1.70 (1.794) |
| **1** | 1.47 (1.687) | 1.35 (1.570) | 1.33 (1.936) | 1.34 (1.801) |
| 2 | 1.34 (1.706) | 1.41 (1.590) | 1.52 (1.961) | 1.46 (1.829) |

**Hubs.** A reverse search has no natural limit. A dense group in the middle of a cloud of many dimensions is within nearly everyone's radius, and if it is sent as
support, each of its points pairs with each of the cloud's: 21M pairs among 24,000 points. No benchmark has such data; one run that outgrew its memory made us look.
Such points are now searched for in growing batches while the local radii shrink, which keeps k for each local point.

**Not built:** a region larger than its node's memory. Its index must fit, at about 400 bytes a point, so 4 GiB holds about 8M points.

## The result

`kestrel knn --regions R` at `8294476` against `7134446`, each pair on one virtual EPYC of 8 cores, one after the other, with three fresh seeds. Every pair has one digest, and the
independent verifier passed every dataset's last new run. `fashion` has no seed. Pricing by load came later, and adds about 0.01.

| Data | Regions | Replication before | After | Aim for the median | Forecast | CPU seconds before | After |
|---|---|---|---|---|---|---|---|
| `ledger` 20M | 64 | 2.95, 3.11, 3.03 | **1.84**, 1.97, 1.78 | 2.2 | 1.82, 1.91, 1.83 | 992, 1,065, 898 | 896, 948, 774 |
| `encoder` 20M | 64 | 3.36, 3.10, 3.09 | 2.07, **1.95**, 1.91 | 2.0 | 2.11, 2.01, 2.00 | 765, 958, 799 | 747, 963, 652 |
| `encoder` 20M | 400 | 5.42 (an older seed) | 3.21, 2.93, **3.03** | 3.2 | 3.39, 3.04, 3.14 | | 944, 1,247, 986 |
| `fashion` 31M | 64 | 2.41 | **1.59** | 1.9 | 1.52 | 2,259 | 2,246 |
| `cards` 50M | 1,000 | 1.16, 1.20, 1.20 | 0.94, 0.97, **0.96** | no worse | 0.98, 1.01, 1.00 | 510, 422, 398 | 570, 464, 431 |

For the first `ledger` seed a point now costs 77 bytes to move home, 6 for the id check, 41 of sketches, 12 of refinements and estimates, 38 of details and 17 of answers.
**Bytes met their aims; CPU time did not.** It was to be halved, and fell by a tenth on `ledger`. On `cards` cut into 1,000 regions it rose by a tenth.

Where the join's time goes, for each sketch, in regions of 1.7M points of `ledger` on a busy Xeon: 28 µs in all; 16 for the forward search alone, and 25 for the reverse alone; 25 with no error
in the sketch; and 21 with a support radius a fifth shorter, which would then send more queries. Stopping at 40 candidates saves nothing. So there is no one slow class of query to remove.

Inputs that are mostly exact repeats on a lattice still cost five times as much on 64 regions as on one. Each copy of a vector travels by itself, and nearly every distance ties.
Sending each distinct vector once would mend that, and is not built.

## Wrong guesses

- **That half the visits would be half the time.** A point that goes as support must be searched for as far as the longest radius of any point
  that might list it, and a search's cost grows with a high power of its reach. With the first join, `ledger` 20M took 1,364 CPU seconds against
  1,066 before. [The join](join-and-planes.md) has what was done about it.
- **That a longer reverse search would always send fewer whole points.** With ranks by depth alone it sent more. Points with long radii
  ranked first by accident, and that was the better order.
- **That rough distances could be dropped once only one end travels.** Shrinking radii by them hardly changes the
  whole points, as expected. But it cuts the answers by two fifths.
