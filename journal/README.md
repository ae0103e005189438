# The journal

The journal records why Kestrel is built as it is, and what was tried and failed. Its entries keep the figures and the words of their day.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes today's code.

| Folder | What it holds |
|---|---|
| [designs/](designs/README.md) | One entry for each decision. Its index says which still stand. A design that lost may lie beside its entry as a patch. |
| [measurements/](measurements/README.md) | Runs on many machines, comparisons between commits, and checks of the promises. |
| [bugs/](bugs/README.md) | One entry for each bug: how it showed, its cause, its fix and its test. |
| [runs/](runs) | The reports of the large runs, which [the simulation can replay](../bench/README.md#the-simulation-of-a-recorded-job). |

To follow the method, read [prior-work](designs/prior-work.md), [half-depth-exchange](designs/half-depth-exchange.md),
[one-region-for-each-node](designs/one-region-for-each-node.md) and [scouts](designs/scouts.md), and then [four-hundred-machines](measurements/four-hundred-machines.md).

## Words that the entries assume

- **The main job** is the one that Kestrel is tuned for: the 20 nearest neighbours of every one of many card transactions in 24 dimensions, on a cluster of
  one-core nodes, of which one dies as round three begins. It is timed from submit to commit. On one machine it has 50M points and 32 nodes (`bench/main_job.py`).
- **The full load** is that job at 1.2 billion points on 400 nodes of 4 GiB.
- **An aim** is a target that we set before the work, and a *miss* is a result that fell short of it. Aims are not promises, and no test enforces one. Each entry states its own. The first ones were:
  replication under 2, forecast to within 15%; the full load in 5 minutes; 75% of each machine's speed kept when there are eight times as many; at most 25% more time
  when a node dies; and a straggler ratio of at most 1.3.
- **The straggler ratio** is the busiest worker's time over the mean. **The digest** is a hash of all of a result's rows, whatever their order, so runs with one digest gave one answer.
- **The load**, said of a machine, is its load average. Most runs shared 32 cores with other work, so their CPU times and bytes are worth more than their wall times.
- **The promise check** is `tests/faults`. **The independent verifier** is a NumPy brute force that was written apart from Kestrel, and is not in this repository; `kestrel verify` does the same work.
- **An independent check,** or **a second reader,** is a language model that had not written the code in question. No person took part.

| Dataset | Its 24 dimensions hold | Shape |
|---|---|---|
| `cards` | Well-separated merchants, a bot with 3% of the points, and rare frauds. | clustered |
| `botnoise` | The same, with a bot that is noise in every dimension. | clustered |
| `ledger` | Tabular transactions passed through a neural network: thousands of curved sheets, with near-duplicates, a bot and frauds. It is the most realistic. | connected |
| `encoder` | Transaction features passed through a random network: one cloud with no gaps. | connected |
| `broad` | Like `encoder`, from 14 inputs that all matter. | connected |
| `habits` | Like `encoder`, but each card's purchases lie near one another. | connected |
| `fashion` | Every 8 × 8 patch of Fashion-MNIST, as its lowest cosine coefficients. | connected |
| `noise` | Gaussian noise. | none |

`kestrel.datasets` has the generators of `cards` and `ledger`.

Entries up to commit `7134446` describe an earlier exchange, called *frugal*, whose stages were `support`, `tighten` and `reach`. In it a point *visited* a region
as a sketch, and was *lent* whole. *Letters* are blocks of mail, and *tiles* were regions of noise that read each other whole.

## Earlier names

Entries keep the words of their time. The code now says:

| Then | Now |
|---|---|
| site, terrain, crowd | weighted sample, density model, candidates |
| visit | remote query |
| wall, haven | a cell's face, or the half-space that bounds it; inradius |
| knot, fence, lodger | dense core, bounding ball, overflow cell |
| pile, surplus | group of duplicates, its excess |
| in the search: cell, visitors | patch, active queries |
| glimpse, reserve | presample, probe sample |
| mail, correspondents | shuffle blocks, dependencies |
| facts, tally | task output, metrics |
| race, rival | speculation, speculative attempt |
| podium, traveller, shelf | top two, sent point, scratch |
| `crates/job`, `crates/plan/src/partition` | `crates/runtime`, `crates/partition` |
