# The full load, with balanced rules and lent cores

**Problem.** [`ledger` at the full load](full-load-ledger.md) took 1,219 s and ended at 2.16, with its nodes busy 30% of the time. The aims were 480 s with a host lost, and a replication under 2.
Since then the job has [fewer bytes](../designs/fewer-bytes.md), [balanced rules](../designs/balance.md), [lent cores](../designs/lending-cores.md) and [a budget from what it measures](../designs/replication-budget.md).

**It now keeps to the limit, in about half the time. It misses 480 s.** Every run is listed: `ledger` with scores and default options, on virtual EPYC machines, timed from submit to commit.
The reports are in [runs/](../runs), and `bench/timeline.py` prints one. The seeds are not those of the earlier entry.

| Points | Nodes, on hosts | Commit | Lost as round three began | Seconds | Replication | Less state | Forecast | Busy | Straggler | Checked by |
|---|---|---|---|---|---|---|---|---|---|---|
| 108M | 36, on 6 | `cd190b3` | nothing | 224 | 1.79 | 1.35 | 1.37 | 73% | 1.14 | `verify` |
| | | | a host, frozen | 267 | 1.76 | 1.51 | | 60% | 1.31 | the same digest |
| 390M | 130, on 26 | `e73e8a4`, less `5d7a0c6` | nothing | 363 | 1.83 | 1.55 | 1.47 | 63% | 1.30 | the same digest |
| | | | a host, frozen | 406 | 1.93 | 1.64 | | 60% | 1.21 | `verify` |
| **1.2 billion** | 400, on 80 | `5478033` | a host, destroyed | **543** | **1.91** | 1.71 | 1.48 | 52% | 1.51 | `verify` |
| | | | a host, frozen; another had just been replaced | **686** | **1.94** | 1.78 | | 40% | 1.81 | the same digest |
| 1.2 billion | 80 of 5 cores and 18 GiB, on 80 | `5478033` | a host, frozen | 774 | 1.95 | 1.31 | 1.27 | 40% of the cores | 1.21 | the same digest |
| 200M | 1,008 of 1.5 GiB, on 48 with 384 cores | `5478033` | a host of 21, frozen | 163 | 1.89 | 1.83 | 1.74 | 26% of the cores | | `verify --quick --top 200` |

*Less state* leaves out the copies of indexes and lists for helpers, but not the mail that a loss sends again. The whole `verify` took 214 s at the full load.

At about 128 nodes the aims were 75% busy, a straggler ratio of 1.25, and 10% more time for one lost node. The first two are missed; five lost nodes cost 12%.
On 1,000 nodes the aim was 160 s, half of the earlier 319, which had 434 cores.

## Where the 543 s went

| Seconds | What ran | Its CPU seconds ÷ 400 |
|---|---|---|
| 0 to 24 | Planning and routing | 4 |
| 24 to 131 | Indexes, the home search, sketches | 67 |
| 131 to 413 | `match` | 174 |
| 413 to 446 | Noticing the loss (4 s), and rebuilding five regions | 3 |
| 446 to 494 | The later passes | 19 |
| 494 to 542 | Writing 350 GB of results, and scores | 11 |

The loss is now cheap: 33 s, where it was about 440. The job's CPU time fell from 145,000 s to 112,000. **What is left is the end of `match`.** The hosts ended it between 246 and 413 s, and the median one at 332.

- **The rules even out regions, but with lent cores only a host's sum matters.** A region's real work still varies by 37% (one standard deviation), and a host's by 20%. Part of that is the machines: the same
  `route` task took from 0.22 to 0.42 s on different hosts of the 390M run.
- **Owners are chosen before the rules are.** Placement makes the hosts' *forecast* work equal to 4%, but the rules then move that work, and the forecast's correlation with what a region really did is 0.26.
- **There is little room to steal.** The first run shared 19 regions before the loss, and the second none.

The second run began 20 s after a replaced host, with the same address and an empty disk, had joined. Other nodes then failed to fetch from it, all through the job, and it was given no region. That cost
bytes early, and so the room for thefts, and a few seconds at many barriers. [The likely cause](../designs/closing-passes.md) was connections that were kept to the old machine.

The few attempts that these reports call failed on a healthy cluster had lost races. Writing the results waits up to 30 s for the slowest mirrors, for 6 s of CPU time.

## One node on each machine

On the same machines and points, it was **slower than five nodes of one core**: 774 s. `match` ended at about the same time, 430 s, at the price of 0.64 in thefts. But the one lost region of 15M points was rebuilt
alone, in 109 s, since those thefts had spent the room. The passes after that took 235 s where they had taken 96: a region's one task does not keep five cores busy. **So run one node for each core.**

## On one machine

24M points on 24 nodes, with scores, on a 32-core Xeon that was otherwise idle; one pair of runs each, which passed `verify --quick`. The aims were 75% busy, and at most 25% more time for a killed node.
[against-9dd3fd9](against-9dd3fd9.md) has three pairs for `ledger` on another machine. Two earlier pairs here, while other work loaded the machine, were 58 and 59% busy, and a third run 37%.

| | Seconds | Busy | Replication | With a node killed | Replication |
|---|---|---|---|---|---|
| `ledger` | 52.0 | **73%** | 1.70 | 65.3 | 1.90 |
| `encoder` | 50.5 | 75% | 1.65 | 59.3 | 1.89 |
| `habits` | 25.7 | **73%** | 1.17 | 29.2 | 1.52 |

## The forecast is low at this size

It was 1% high at 108M and 5% low at 390M. At the full load it was 1.48, where we *estimate* 1.67 for an undisturbed run with no thefts: **11% low**. Sketches took 47 bytes a point for a forecast 36.
The forecast counts the cheapest rules, and `balance` buys evenness with more sketches, which may be the cause. The job stayed under its limit since its budget goes by the rules' own count.
But the planner's choice of regions rests on the forecast, so [`broad`'s 1.79](../designs/forecast.md) has less room than it seems.

## Not tried yet

- Give `balance` the owners' hosts, as a durable input, and let it even out hosts. Most borders would then keep their cheapest rules, which should also mend the forecast.
- Sort senders into early and late by when they really end ([balance](../designs/balance.md)), or delete that mechanism.

## Wrong guesses

- **That one large node on each machine would be at least as fast,** since it has a fifth of the regions and half the sketches.
- **That 73% busy on 36 nodes would carry over.** The last of 80 hosts is further from the mean than the last of 6, and the room for thefts shrinks as regions multiply.
