# Outlier scores

`bench/outlier_scores.py` makes the tables of treatments and the one-process cost. All runs are of 4M points,
24 dimensions and k = 20. A and B are two seeds of the `cards` benchmark, B drawn afresh after the default
was chosen; C is `kestrel.cards`, seed 0, which the script makes by default.

## The problem: piles

1% of `cards` is exact repeats of 100 vectors. In a *pile* of more than k equal points, the *spread* (mean
reachability distance, the inverse of density) is zero. scikit-learn adds 1e-10, so a point with one such
neighbour scores in the hundreds of thousands. On A that is 1,979 points above 10,000. scikit-learn itself,
run on the bot's 120,468 points, counts the same 1,979.

A point is **there only for duplicates** if it is in the top 5,000, and is not in the top 5,000 of the same
data with each vector kept once. That errs against us: a swap at the cut-off counts too. The aims were at
most 50 such points, and 95% of the planted outliers.

| Treatment | Only for duplicates: A | B | C | Above 10,000: A, B, C | Highest on A |
|---|---|---|---|---|---|
| scikit-learn's | 1,977 | 1,904 | 2,024 | 1,979, 1,906, 2,023 | 1.8e7 |
| Floor spreads at the least that is not zero | 1,843 | 1,647 | 1,876 | 0 | 188 |
| Floor spreads at a hundredth of the median | 39 | 33 | 26 | 0 | 87.5 |
| Average over the neighbours outside piles | 13 | 11 | 10 | 0 | 188 |
| **`robust`: a neighbour in a pile has the ratio 1** | **1** | **2** | **1** | **0** | 188 |
| Radius to the k-th distinct vector (the paper's remedy) | 1 | 0 | 0 | 0 | 188 |
| Each vector once (the reference) | 0 | 0 | 0 | 0 | 188 |

Every treatment found every planted outlier (45, 39 and 41): even with 2,000 places wasted there is room, so
that figure tells them apart not at all. The first and the fifth are the engine's; the others were computed
in NumPy from the engine's lists.

- The smallest floor removes the absurd numbers and keeps nearly all the wrong points.
- A larger floor needs a global statistic and a constant, and changes scores where there is no duplicate: it
  halves the highest. It could not equal scikit-learn on data without ties.
- Skipping piles leaves some points with a mean over few neighbours, which is presumably why it lets in more.
- The k-distinct radius is the best by a hair, and has no blind spot. It needs a second search, of the
  distinct vectors, since the lists must count each copy.
- `robust` is local, has no constant, and is scikit-learn's formula wherever no pile is a neighbour.

## The blind spot

A point whose neighbours are all in piles scores exactly 1, at any distance from them. That is any point
whose *nearest* neighbour is in a pile: 111, 99 and 106 points here, none of which scores above 1.47 in the
reference. Other data could hide a real outlier so, and data that is nearly all piles would hide them all.
Each entry of the report's `piles` therefore counts these points and names the farthest
(`test_an_outlier_whose_neighbours_are_all_in_a_pile_is_named_with_that_pile`). Only the farthest is named,
and only for the 200 largest piles. Here all 100 piles were reported, and their sizes add up exactly.

Not a matter of duplicates: the highest scores on A, up to 188, have ordinary k-distances of about 0.2, and
the reference's highest is the same. They seem to be ordinary points beside the bot's very tight cloud.

## The design: score from the stored results

A score needs its neighbours' spreads, which need *their* neighbours' radii, so none is known until every
list is final. But lists are the largest thing that a job writes, and most are stored during round 1, while
the search goes on.

So three more stages (`radii`, `spreads`, `scores`) read the stored result files back, and exchange an id
and two floats for each point that is in another region's lists. Scores go in sidecar files, which are
committed with the lists; readers splice the two without decoding either. Result I/O still overlaps the
search, and a node lost while scoring costs no search, since the input is on two hosts.

The alternative is to hold all lists back until the scores are known, and write each file once. It was
**rejected by reasoning, not measured**: all result I/O would follow the search, and a late loss would mean
searching again. It would save decoding the lists, which is much of the cost below.

## The cost

The aim was at most 20%. These are medians of alternating runs on A, in memory-backed folders, on eight
cores at raised priority of a machine with a load above 100, so wall times are rough.

| | CPU s without | with | | Wall s without | with | |
|---|---|---|---|---|---|---|
| One process (5 pairs) | 14.5 | 16.6 | +14% | 2.88 | 3.23 | +12% |
| 8 nodes (7 pairs) | 15.8 | 17.8 | +13% | 3.62 | 3.61 | 0% |
| the same, with trial 1 below | 16.0 | 19.1 | +19% | 3.74 | 4.59 | +23% |
| the same, with trials 1 and 2 | 16.7 | 19.2 | +15% | 3.58 | 4.26 | +19% |

We put the differences among the cluster rows down to noise. Over all 21 pairs, the median pair adds 17% of
CPU and 20% of wall time (19.9%, with pairs from 0% to 78%). So a cluster is at the limit, not safely under
it, and any gain in the search counts against it; it should be timed on a quiet machine. The steadier figure is
the three stages' own CPU, 2.8 s in each series: `radii` 0.6, `spreads` 1.4, `scores` 0.8. Replication stayed
at 0.89, as no list crosses a region at this size.

What measuring changed:

- **One process was over the aim**, at +21% of CPU (3 pairs, 4 threads). It read each result file whole four
  times, and wrote it again to attach the scores, all on one thread. Now threads read only the columns that
  they decode, and the file is written with a blank column that is filled in place: +12% in the same
  series. Appending the column at the file's end was rejected unmeasured, as it scatters each row group.
- **Spare copies of scoring state added 0.09 to replication** (0.98 against 0.89). The report's chart of
  bytes by round showed it. Stages that read result files now get none.

Two wrong guesses, both dropped. A profile of the stages put 9% in a loop that we took for the unpacking of
dictionary indices, and 24% in page faults and copies. Trial 1 unpacked eight indices at a time. Trial 2 kept
a result file in the store's 512 KiB chunks instead of joining them. The stages took 2.76 s before, 2.80 s
with the first and 2.82 s with both. Untried: reading only the needed columns from a node's store.
