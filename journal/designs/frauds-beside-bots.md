# Frauds beside bots

[docs/scores.md](../../docs/scores.md#the-definition) has the definition that came of this, and [outlier-scores](outlier-scores.md) the first one. k is 20 throughout.

## The problem

A point half a unit from 3,000 copies of one vector, and like no other, ranked last of 103,001. Its whole list is the group, so its k-distance is small,
and the rule that keeps honest points beside groups out of the list gave it an ordinary density. Other frauds lost their local measure because one odd point listed them.
On five fresh seeds of `ledger` at 4M, the top 5,000 held 188 of 225 frauds.

## What was tried

The trials were made in NumPy on the engine's lists. `ledger` is five datasets of 4M points, from two generators of that kind, with 192 frauds.
The worlds are the five of `bench/outlier_scores.py merchants`, seed 7. The tills are its three new ones, whose 300 frauds are faint: most lie nearer than honest purchases do.
Each row is one change to the first definition. The last column is the worst relative change of average precision among the nine labelled sets.

| Change | `ledger`, top 400 / 5,000 | Four worlds, of 520 in the top 1,250 | Mostly groups, of 130 | Tills, top 5,000 | Labelled |
|---|---|---|---|---|---|
| None | 148 / 177 | 470 | 115 | 35 | |
| A list with `r ≥ 2m` does not vouch | no change on three | 494 | 101 | | −4% |
| **The same at `4m`** | 148 / 177 | 489 | 114 | 35 | −1% |
| **An unvouched point's excess counts twice** | 156 / 181 | 470 | 115 | 36 | −2% |
| **A third measure, `r / f`, for unvouched points beside a group** | 146 / 177 | 478 | 114 | 47 | −1% |
| `r / f` in place of `r / m`, with the rule at `4m` | 142 / 177 | 498 | 89 | 42 | −1% |
| The rule at `2m`, and the nearest distance over `f` for all points beside a group | 144 / 177 | 499 | 94 | 67 | −10% |
| **The three in bold** | 153 / 181 | 496 | 114 | 48 | −2% |
| The same, but the third is that nearest distance, vouched or not | 153 / 181 | 495 | 113 | 70 | −10% |

- We expected the witness to be the cure. At `2m` so many honest points lose their only witness that they crowd out true outliers among groups.
- One ratio for both kinds of neighbourhood floods the local share where most points are in groups. A measure with a share of its own can spoil only that share.
- Dropping the vouching for the third measure finds most on the faintest tills, but costs a tenth on BreastCancer, whose whole numbers put honest points one step from many copies. It lost for that.
- The mean or the nearest distance in the far measure gained as much on `ledger` as the doubled excess, but the variants that did lost from 8% to a third on some labelled set.
- Shares of 5%, 10% and 20% for the third measure differed by at most four frauds on any dataset. It has an eighth, beside the three quarters and the quarter that the others keep.

## Results, on seeds that the trials did not use

The new scores are the engine's, and the first definition was computed from the same lists.

| Data | Planted | First: top 400 / 5,000 | Now |
|---|---|---|---|
| `ledger` at 4M, seed 201 | 45 | 40 / 40 | 42 / 44 |
| 202 | 42 | 29 / 32 | 40 / 41 |
| 203 | 51 | 40 / 42 | 47 / 48 |
| 204 | 37 | 30 / 31 | 34 / 36 |
| 205 | 50 | 42 / 43 | 46 / 47 |
| All five | 225 | 181 / 188 (84%) | 209 / **216 (96%)** |

| World, of 130 planted | First: top 1,250 / 5,000 | Now |
|---|---|---|
| sheets, seed 21 | 119 / 130 | 122 / 130 |
| flat sheets | 116 / 130 | 116 / 130 |
| full-rank blobs | 114 / 125 | 114 / 125 |
| loose groups | 110 / 119 | 119 / 128 |
| mostly groups | 112 / 122 | 114 / 130 |
| mostly groups, seed 22 | 108 / 113 | 112 / 126 |
| mostly groups, seed 23 | 102 / 111 | 108 / 124 |

The labelled sets are from R's `mlbench` and scikit-learn. They were in view during the trials, so only their thinnings are new (`real --seed 1000`).
Both columns are the engine's, the first from `08b52fe`, on the same thinnings. The change has the standard error of the paired differences.

| Average precision | Thinnings | First | Now | Change |
|---|---|---|---|---|
| Shuttle | 20 | 0.2152 | 0.2211 | +2.7% ± 0.0% |
| Satellite | 100 | 0.3686 | 0.3638 | −1.3% ± 0.2% |
| LetterRecognition | 20 | 0.0498 | 0.0581 | +16.7% ± 3.9% |
| Ionosphere | 100 | 0.7540 | 0.7523 | −0.2% ± 0.1% |
| BreastCancer | 100 | 0.7142 | 0.7101 | −0.6% ± 0.1% |
| PimaIndiansDiabetes | 100 | 0.1208 | 0.1193 | −1.2% ± 0.2% |
| Vehicle | 100 | 0.0872 | 0.0878 | +0.7% ± 0.5% |
| scikit-learn's breast cancer | 100 | 0.4784 | 0.4797 | +0.3% ± 0.1% |
| scikit-learn's digits | 300 | 0.0274 | 0.0274 | 0.0% ± 0.2% |

Five thinnings had given the digits 0.023 and 0.022, which looked like a loss of 4%. But that set has 14 outliers, so a mean of five has a standard error of 1.7%, and its third decimal is worth 4% by itself.

At 50M points, on one more fresh seed. The first definition was not run there.

| Data | Planted | Top 1,000 | Top 5,000 | Top 20,000 | Top 62,500, the share that 5,000 is of 4M |
|---|---|---|---|---|---|
| `ledger` at 50M, seed 611 | 466 | 383 | **429 (92%)** | 450 | 455 |

## Results that were stored before

A report now has `score_definition`. `verify` checks one without it by the first definition, which the stored clusters of the tests exercise.
Such a result is not made again if it loses a file, since its scores would change under the same job id.
