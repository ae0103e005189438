# A plan for 1.2 billion points

**The problem.** From 20M points on 16 nodes to 160M on 128, each node kept 42% of its speed ([separate-machines.md](separate-machines.md)).
These are the causes that lay in the geometry, in the order found. [direct-exchange.md](../designs/direct-exchange.md) has the largest change,
and says how the *sampled* figures and *simulated* spans were made. The data is `cards`, on three seeds not used before.

**The wrong guess** was that some regions' `home` costs several times its forecast. Of 118 sampled regions, the longest `home` took 8 CPU s,
against a node's share of 21. What the forecast missed came later: a third of the regions owed 5 to 12 s *after* `home`,
and the others 2 s or less, and the plan gave them all about the same weight.

## 1. Outliers measured whole regions

An outlier is too far from a cell for its 16-bit frame, and so measured every point of it in f64, in every region of its cluster. That grows
with the square of the size. In the bot's cluster it was 42% of `support` and 49% of `reach`. Such a query now prunes by its *direction*, which always fits
the frame (`search/src/query/far.rs`, `8d72411`). `support` fell from 2.42 to 1.65 µs a point and `reach` from 0.55 to 0.27, with the same digest.
Without its margin, four tests of exactness fail.

## 2. The later rounds had no forecast of their own

With 1,269 regions and 2,048 probes, a region's traffic was mostly the job's average. Now the draft guesses it from the cut that a region
lies in (`0.9 × radius / spread × log2(parts)` visits a point), and the probes set the total. The scheduler gets that forecast apart, and the pieces of a cut
cluster are sized by all their work (`5f107bc`). Simulated, on 400 nodes, with the frugal exchange:

| | Regions | `home`: mean, span | Later: mean, span | After a lost host |
|---|---|---|---|---|
| Sized by `home`, longest first | 1,261 | 13.5, 16.6 | 6.3, 11.2 | 9.0 |
| The same, those that owe most first | 1,261 | 13.5, 16.3 | 6.3, 9.5 | 9.1 |
| Sized by all work, longest first | 1,277 | 13.0, 17.2 | 6.8, 18.2 | 6.5 |
| The same, those that owe most first | 1,277 | 13.0, 16.2 | 6.8, 11.1 | 6.7 |
| The same, four regions a worker (pieces charged at 0.6) | 1,671 | 11.9, 13.8 | 7.4, 11.1 | 6.4 |

So the order matters more than the sizes. A quota of later work for each node gained nothing over that order. A whole cluster is now at most 0.35
of a worker's share, down from 0.47.

## 3. Within a cloud, the forecast was mostly noise

Among the pieces of one merchant, time over forecast varied by 14 to 32%, and time over *points* by 9 to 13%. On `encoder` and `fashion`, in 64
regions, a cost forecast to be twice another's was 1.15 to 1.5 times it. So costs within a cut cloud are now drawn towards their mean, wholly if it has
few probes, and by about half if it has many (`20c43a8`). On `encoder` 20M, levelling them wholly took the longest search from 1.54 of the mean to 1.39;
the blend that we kept was not timed. Central regions still get up to 1.6 times the mean of visits.

## 4. The taper did nothing

Cells were gathered into full bundles before the taper saw them, so a large job's last regions were as long as its first: the 128 nodes' median
finished `home` 4 to 8 s before the last. The taper now halves bundles (`3cfdb76`), and the job has about 2,000 regions. With a somewhat weaker taper than we kept, the
simulated span of `home` over its mean fell from 1.21 to 1.13.

## 5. Every region waited for every other

A task waits only for its correspondents, but an outlier's ball crosses the bisectors of a dozen far clusters, whose cells are unbounded. Each region wrote to some 260 others. So
when a host was lost in a run of 744M points on 248 nodes, **no `reach` could end for the 7.5 s that its regions took to redo**, and the last rounds took 16 s after that.

Now each top cluster of several regions is *fenced* by a sphere, and what lies outside joins one light region of that cluster (`e9a769f`). A far outlier asks only
that region. The median region writes to 8 or 10 others (39 in a sample that held a very large cluster), one in ten to 150 or more, and there are a seventh as many letters. Assignment pays one more float32 distance.
Those are counts from the sample; at 1.2 billion a lost host then cost 3.7 s ([full-load.md](full-load.md)).

We did not put all outliers in one region. Among other outliers alone their radii are 3.7 to 6.5 in place of 2.4, and they would ask nearly every region (by arithmetic).

## Round 0 is not the limit

CPU seconds on one core, with AVX-512. The plan's file is 1.1 MB at both sizes, and the sample under 40 MB.

| | `sample` and `probe`, each node | `survey` | `plan` | `route`, µs a point | Regions | Forecast |
|---|---|---|---|---|---|---|
| 1.2B, 2,400 shards, 400 nodes | 0.15 | 0.4 to 0.6 | 1.6 to 2.4 | 0.55 to 0.68 | 1,858 to 2,023 | 1.40 to 1.44, direct |
| 200M, 3,200 shards, 1,000 nodes | 0.01 | 0.3 to 0.4 | 0.9 to 1.2 | 0.6 | 1,000 | 1.18 to 1.20, frugal; 1.42, direct, on one seed |

With AVX2, half of `plan` went to finding each sampled point's two nearest probes. It now looks only among those of its district. Knots and gaps are
sought once for all drafts. What remains is spread thinly.

The 5M small sections of the move home were not a cost in the geometry: 230 points pack to 80.5 bytes each with their ids, and unpacking is 2.5% of `home`.

**`encoder` at 200M on 67 nodes.** No plan under 2 fits 4 GiB: 41 regions would copy 2.25 and need 6 GB. The planner warns, and takes 134 regions: 294 s
at 2.82 (forecast 2.89). With no limit it takes 201 regions and the direct exchange: 229 s at 7.56 (forecast 7.04; one node was briefly lost). Both runs passed `kestrel verify`.
**Their straggler ratios, 1.52 and 1.40, are still misses**: the busiest node's `support` or `reach` is 1.6 to 1.7 times the mean, and pinned.

Those two runs were forecast at 132 and 100 s. The model charged a visit 1 µs, where it costs 2 to 5, and made up for that on `cards` by overcharging
each open point. It is now fitted to both, so their new forecasts of about 200 and 165 s are no blind test.
