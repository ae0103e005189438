# Outlier scores

[docs/scores.md](../../docs/scores.md) defines the scores. `bench/outlier_scores.py` makes the tables under "Results", from the
engine. The trials before them were made in NumPy on the engine's lists, with other seeds. k is 20 throughout.

## The problem

The first default was the Local Outlier Factor (LOF), with a neighbour among more than k *equal* points counted as ordinary. That
was enough on `cards`. On `ledger` at 4M it put none of 39 planted frauds in its top 5,000, where plain k-distance found 32. Batch
inference leaves groups of *nearly* equal vectors, and every honest point that lists one scored above a million. The special case also
hid any fraud whose nearest neighbour was a repeat.

k-distance (Ramaswamy et al., 2000) has neither fault, but is blind to a point that is odd only inside a dense merchant. No public
dataset plants those, so the script makes five worlds that do: merchants whose widths differ thirtyfold, groups of near-duplicates
at scales from 1e-7 to 3e-2, and outliers 3 to 100 times farther off than their neighbours' k-distance.

## What was tried

The counts are of planted outliers in the top 5,000 of `ledger` at 4M (43 planted), and in the top eighth of a percent of made worlds.

**One number cannot do both jobs.** `r` is a point's k-distance, and `m` the mean of its neighbours'. Local outliers were 3 to 10 times off here.

| Score | `ledger` | Sheets: far of 60 + local of 40 | Flat sheets |
|---|---|---|---|
| `r` | 39 | 58 + 0 | 59 + 0 |
| LOF | 0 | 0 + 0 | 1 + 0 |
| LOF, with the median k-distance as a floor | 41 | 57 + 3 | 57 + 0 |
| `r / m` (as in simplified LOF, Schubert et al., 2014) | 0 | 39 + 2 | 29 + 1 |
| `r / m`, ignoring neighbours 16 times denser | 12 | 31 + 39 | 21 + 35 |
| that, times `r` | 41 | 51 + 3 | 43 + 0 |
| `2r − m` | 41 | 60 + 0 | 60 + 0 |
| The product of the rarities by `r` and by that ratio (Fisher's method) | 41 | 49 + 13 | 43 + 6 |
| The greater of those rarities | 37 | 57 + 39 | 58 + 31 |
| **The greater of the rarities by `2r − m` and by the ratio** | 40 | 60 + 39 | 60 + 31 |

So the list is drawn from two measures, by rank (Lazarevic and Kumar, 2005). Ranks need no common unit, and a measure that goes wrong can
spoil only its own share. Drawing half from k-distance alone lost to k-distance, so the far measure had to be better than it.
The local share is a quarter: a half cost a third of the average precision on two real datasets and one fraud on two seeds of `ledger`,
and found at most two more local outliers than a third did.

**No ratio separates a near-duplicate group from a dense merchant.** We expected a threshold to. With local outliers up to 100 times
off, ignoring neighbours 16 times denser found 17 to 35 of 40, and 128 times found 19 to 22: one loses the outliers, and the other lets
the groups in. What differs is that ordinary points surround a group, and they list the honest point beside it, while no one lists an
outlier (Hautamäki et al., 2004). Giving a local measure only to points that no one lists found 35 to 37.

**Accomplices list each other.** Of 30 local outliers planted in threes, that rule found no more than the far measure did (0 to 18).
Five ways of grading by the count of listings did not help. Counting only a listing at more than half of the point's own k-distance found
19 to 30, and lost no lone outlier; at more than the whole of it, 15 to 27, and lost up to seven.

**Two corrections came from a failing test.** With groups at a hundredth of the usual spacing, 30% of a top list was points beside
them, because `2r − m` was nearly `2r` there. The floor under `m` keeps anything dense out of the far measure. And among 15,000 small
groups, treating only neighbours 256 times denser as one vector found 21 of 40; 32 times, 26; a test for flatness, 24 to 29, at the
price of another rule.

Four constants remain: 32, a half, the 90th percentile and three quarters. All are ratios, so no scale is assumed. They were chosen as
round numbers on the made worlds and three seeds of `ledger`, with the real data in view. The seeds below are others.

## Results

Planted outliers in the top 5,000, at 4M points. On every seed the first group reported was the bot, with 3% of the points.

| Data, seed | Planted | combined | k-distance | LOF |
|---|---|---|---|---|
| `ledger` 101 | 42 | 35 | 32 | 0 |
| `ledger` 102 | 35 | 35 | 34 | 0 |
| `ledger` 103 | 41 | 37 | 34 | 0 |
| `ledger` 104 | 39 | 35 | 31 | 0 |
| `ledger` 105 | 40 | 39 | 38 | 0 |
| `ledger`, all five | 197 | **181 (92%)** | 169 (86%) | 0 |
| `cards` 101 | 45 | 45 | 45 | 45 |

**Not run:** the same at 50M for the top 20,000 (`planted FOLDER --top 20000`), and `botnoise`.

Moving every coordinate of `ledger` 101 by up to one unit in its last place changed none of the top 1,000 under `combined` or
`k-distance`, and 388 under LOF.

The made worlds, seed 7. Found in the top 1,250: of 60 far outliers + 40 local ones + 30 local ones in threes.

| World | Points | combined | k-distance | LOF |
|---|---|---|---|---|
| sheets | 1,088,598 | 60 + 38 + 24 | 56 + 5 + 9 | 0 + 0 + 3 |
| flat sheets | 1,107,489 | 60 + 33 + 23 | 57 + 1 + 0 | 1 + 0 + 0 |
| full-rank blobs | 1,102,978 | 60 + 33 + 24 | 52 + 13 + 3 | 1 + 0 + 0 |
| loose groups | 1,092,974 | 60 + 33 + 21 | 57 + 13 + 0 | 25 + 16 + 3 |
| mostly groups | 1,644,403 | 60 + 33 + 22 | 54 + 5 + 3 | 3 + 1 + 0 |

Real data, from R's `mlbench` and scikit-learn, with rare classes thinned and features standardised. Average precision (area under
the ROC curve), as means over five thinnings. Pima and Vehicle were not looked at during the design.

| Data | Points | Outliers | combined | k-distance | LOF |
|---|---|---|---|---|---|
| Shuttle | 58,000 | 244 | 0.22 (0.99) | 0.30 (1.00) | 0.11 (0.82) |
| Satellite | 5,800 | 68 | 0.35 (0.97) | 0.47 (0.98) | 0.05 (0.57) |
| LetterRecognition | 16,974 | 33 | 0.06 (0.83) | 0.01 (0.80) | 0.07 (0.93) |
| Ionosphere | 247 | 22 | 0.76 (0.94) | 0.76 (0.94) | 0.71 (0.95) |
| BreastCancer | 466 | 22 | 0.69 (0.99) | 0.80 (0.99) | 0.05 (0.55) |
| PimaIndiansDiabetes | 525 | 25 | 0.13 (0.75) | 0.13 (0.76) | 0.11 (0.70) |
| Vehicle | 666 | 19 | 0.10 (0.77) | 0.10 (0.76) | 0.15 (0.76) |
| scikit-learn's breast cancer | 374 | 17 | 0.43 (0.92) | 0.47 (0.93) | 0.43 (0.92) |
| scikit-learn's digits | 1,457 | 14 | 0.03 (0.79) | 0.02 (0.79) | 0.04 (0.87) |

**The default is not the best on real data.** k-distance beats it on four of the nine, by up to 0.12: where rare classes lie far from
everything, the local quarter is wasted. It never collapses as LOF does on three of them.

## The exchange

Scores are made from the stored result files, which are on two hosts already. So result I/O still overlaps the search, and a node lost
while scoring costs no search. Holding the lists back until their scores are known was rejected by reasoning: a late loss would mean
searching again. Scores go in small files of their own, and readers splice the two without decoding either.

The first exchange took 24 bytes for each point in another region's lists: its id each way, and two floats. Now, for `ledger` at 4M on 64 regions:

| File | MB | Of the input | How |
|---|---|---|---|
| Owners | 3.3 | 0.008 | The region of each foreign point, with no ids. It counts only on a cluster, as its second copy. |
| Fingerprints | 7.1 | 0.017 | Sorted leading bits of the ids' hashes. Collisions are settled exactly, by the bit at which two hashes part. |
| k-distances | 5.7 | 0.014 | In the order asked, rounded to four bits of fraction. |
| Sightings | 1.4 | 0.003 | A flag for each: does a list here vouch for it? And the joins between parts of groups. |
| All | 17.5 | **0.042** | |

The scoring tasks took 2.4% of all tasks' time in that run, in one process on a busy machine. In one run on four nodes
they took 3.7% of the CPU and the last 1.4 s of 17.0 s, and added 0.008 to the replication. Alternating runs on a quiet machine are still to be made.

- Storing the fingerprints on two hosts would have counted them twice. Storing only the owners, and making the fingerprints again from the rows, does not.
- We meant to send the vouching distance with the question, and save a stage. But a fingerprint may match several points, and the score would then depend on which collided.
- Two stages of one task each add up histograms. Having every region read every other's would take a million reads at 1,000 regions.
