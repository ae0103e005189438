# Balancing regions by their borders' rules

**The problem.** At the full load a region's `match` took 248 s in the mean and 540 s at most. The only cure was [stealing](stealing.md), which copies an index, and the limit on replication had no room for that.

**The choice.** A sketch costs its receiver a search, and any rule for a border is safe. So a busy region can send more and receive less, before a byte has moved. Three short stages run beside the home search:
`profile` searches a sample and describes each border, `price` lists what each border's rules would send and cost, and `balance` picks a rule for every border at once (`crates/rounds/src/exchange/balance.rs`).
The rules are stored on two hosts, like the plan. They also tell the scheduler how many sketches will travel, to within 1 or 2% for each region.

Regions that are searched in one task still take each border's cheapest rule. There are several of those for each node, and placement evens them out.

## Choosing the rules

| Option | Why not, or why |
|---|---|
| Each pair alone, with a sketch priced by the two regions' counts of crossings | What we had. A region's load depends on all its borders, so the busiest stayed at 1.5 to 1.7 times the mean. Removed. |
| A price for each region, iterated to a fixed point; then rounding, and a greedy repair | A prototype reached 1.1 to 1.2. Prices alone stall, because a large border's rule jumps, so it needs both parts. |
| **Coordinate descent** on the count of sketches, plus a quadratic penalty on each region's overload | Each border in turn takes its best rule given all the others. It handles the jumps and the prices in one loop. |

The aim is the larger of the mean and the median region, so that a bot's light regions do not make all the others look overloaded.

At first the rules evened out each region's *whole* time, so a region with a short home search was given more sketches. But it cannot begin on them until its senders are done. On 24 nodes
`match` then took from 7 to 27 s a region, and the wait added the longest to the longest home search. Now a region is counted as free only from when 85% of the home searches have ended.

## What a sketch costs

A task must write the same bytes on any machine, so `price` cannot time anything. Nor can it count the leaves that a search reads, which differ between instruction sets. It counts the sampled points within
2.4 radii of a few probes from each border, which is exact arithmetic, and takes a power of that.

Three jobs (`ledger` twice and `encoder`; 4M points in 8 to 12 regions) each ran ten times on one thread, and the lowest quintile of each task's times stood for its cost. The table has the error in a region's share of the time.

| Predictor | `match` | Home search |
|---|---|---|
| The count of sketches, or of points | 8% | 11% |
| Points within 2.4 radii, to the power 0.25 | 6.5% | 8.5% |
| **To the power 0.4** (built as 3/8) | 7.1% | 7.7% |
| To the power 0.7, which is about the planner's model | 10% | 7.4% |
| To the power 1 | 14% | 9.4% |
| Within 1.3; 2; 3 radii, at 0.4 | 9.6; 7.4; 7.1% | 9.1; 7.9; 7.7% |

With the planner's model, the busiest region's whole time in those jobs was 1.09 to 1.15 times the mean, for 2% more sketches.

## Wrong guesses

- **That the first run on a cluster showed a bad model.** Its busiest region took 1.33 and 1.41 times the mean CPU time. But one and the same task took from 2.2 to 2.9 s on those virtual machines, and no predictor
  explained single runs to better than 12%. Rules cannot follow a node's speed, since the tasks that choose them must be pure. That is left to the scheduler.
- **That early and late senders would remove the barrier before `match`.** Half of a receiver's parts wait only for the half of the regions with the shortest home searches. But one of those is always on a slow
  host, or has many sketches to write. In [three large runs](../measurements/full-load-balanced.md), `match` began 0, 23 and 3 s before the last sketch. Senders should be sorted by when they really end.
- **That the planner's cost of a search would do.** It was fitted across datasets, and is too steep within one.
