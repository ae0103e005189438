# Which rows the view `past` looks at, and how they become findings

## The problem

Whether a row hides shows only in its two lists, which lie in two jobs on different nodes. So the client compares them, and can afford that for some hundred thousand rows.
0.5 took the farthest, and none under the day's median. A new bot then had all the places, or was the median. It also joined rings along any link, so one stray row merged two.

## Which rows

| Option | Verdict |
|---|---|
| The farthest rows, as in 0.5. | Any large bot that lies farther hides the rest. |
| The farthest groups of three rows that share their nearest earlier point and power of two. | Not built. A loose bot is many groups, and a group's farthest row hides a burst that is in the same group. |
| Have the main job count each row's neighbours of its own day. | Exact, but the search knows nothing of days. Not built. |
| A sample in which bands of distance take turns, and in each band the cells of equal first neighbours, the largest first. | Chosen. Each node draws it from its own files: `crates/store/src/scan/spread.rs`. |

The sample has 20 rows for each place in the list, and at least 16,384. If many rows in it hide among rows that were not drawn, a loose bot is about, and it is drawn again with 262,144.
The neighbours of each cluster's farthest row are then added, for a ring's other cards. A day with fewer rows is looked at whole.

The floor on the distance is now the median of the rows that do not hide. That alone was not enough. In 32 dimensions a bot that is spread around the honest rows has those for its neighbours, so it does not hide, and it set the floor: 3 of 10 rings were found.
With the earlier days' own spacing as a further bound, all 10 were. How many neighbours of its day a row needs is likewise reckoned without the bot.

## Which findings

Rows are of one cluster if one is the other's neighbour and their k-distances are alike. With a factor of 2, the rows of a loose bot beside a ring were stepping stones, and 2 of 20 rings were lost in the bot. With 1.3 none was.
A sample of a large bot has few such links, so rows whose neighbours were not drawn are also linked if they are as dense, and as far from the same earlier row.
Cards link nothing, since a large bot shares some card with any ring. But a cluster that mostly has the cards of farther ones counts as no new finding.

## The numbers

Each was run once, and both rules read the same two jobs. "Small" cuts the bounds of both to 4,000 rows, to stand for a day that is far larger than the sample.
`cardholders` has 20,000 cards. The cells have singles, bursts of 40, and ring cards of 32.

| Data | 0.5 | Now | 0.5, small | Now, small |
|---|---|---|---|---|
| 2 days, seed 5 | 24, 38, 32 | 24, 38, 32 | 24, 30, 24 | 24, 38, 32 |
| 8 days, seed 4 | 17, 40, 32 | 17, 40, 32 | 17, 33, 32 | 17, 39, 32 |
| 3 days, and a tight bot of 60,000 rows | 25, 26, 16 | 25, 38, 27 | 25, 26, 16 | 25, 37, 30 |
| 3 days, and a bot of 40,000, a tenth as wide as the data | 25, 32, 24 | 25, 38, 27 | 25, 24, 16 | 25, 37, 30 |

With those bots the list has 7 of their cards, where it had 23 and 16: the rings that are now found share the tenth for further cards.

Next are 5,000 Gaussian rows with 10 bursts and 10 rings, half of them in the bot's direction. The cells have bursts and rings. These data shaped the factor and the floor.

| Dimensions; the bot's rows, distance and width | 0.5 | Now | 0.5, small | Now, small |
|---|---|---|---|---|
| 8; 100,000, 20, 0.3 | 6, 5 | 10, 10 | 6, 3 | 10, 9 |
| 8; 100,000, 20, 3 | 2, 1 | 10, 10 | 0, 1 | 7, 9 |
| 8; 100,000, 0, 3 | 7, 6 | 10, 10 | 7, 6 | 10, 10 |
| 8; 100,000, 0, 8 | 0, 0 | 10, 10 | 0, 0 | 10, 10 |
| 32; 40,000, 0, 3 | 9, 2 | 10, 10 | 7, 1 | 10, 9 |
| 32; 40,000, 20, 1 | 4, 1 | 10, 10 | 5, 1 | 10, 9 |
| 3; 100,000, 20, 3 | 3, 4 | 9, 8 | 1, 3 | 8, 6 |

Fresh seeds of `cardholders` then found a mistake. On seed 77 the list had 27 ring cards, where 0.5 had 32: most likely a link across a gap had joined a ring to another cluster, so its neighbours were never added.
They are now added for the clusters of either kind of link, which the tables above predate. Seeds 77 to 80, with two or three days, then gave the counts of 0.5 in every cell.

What is still missed lies nearly always in the bot's direction. Seen from the past, a burst in the midst of a loose bot is like the bot's own rows, so the sample has it only by chance. That is a known issue.
No day of 40 million rows was run.

## What a second reader found

All three were worse than 0.5.

- A bot that tried 3,000 cards eight times each took all the view's places, and none of ten bursts was listed. The sample takes a card's tries together and few of their other neighbours, so each card seemed to vouch for itself.
  A neighbour that the sample lacks now counts as another card's. The first attempt allowed one such doubtful burst in each cluster, and failed: the sample breaks that bot into 69 clusters.
  Those still count as rings, so that bot has 40 places of 100, beside all ten bursts. In a list of 50 they pushed out ten rings, so in a flood, rings with the same nearest earlier row take turns.
- Bursts and rings each had a fixed claim to a quarter of the list. So 40 honest new shops, 2.4 away, displaced 20 of 45 bursts that lay over 12 away. Distance now decides, unless one kind alone would fill the view.
  With 50 or more bursts, nearer rings still take up to a tenth of the list, which 0.5 gave to bursts.
- On a day of 200,000 rows and no bot, the first sample of 16,384 held 13 loose bursts, where 0.5 listed 23. The sample now always has 262,144 rows, as many as 0.5 read.

The text and the tables above predate these changes.
