# One list from two views

## The problem

A card that makes 25 to 60 similar purchases is its own 20 neighbours, and gets the lowest score. The same rows lie far from the *earlier days*, so a night also searches its day against those.
That gives two rankings in different units, and one list of fixed length.

## The options

`bench/two_views.py`: `cardholders` with 20,000 cards, 40 single frauds, 40 bursts and 4 rings of 8 cards on the last day, and a list of 2% of its cards. The frauds lie off a real purchase by 0.1 to 0.8 of a unit, so about half are too mild for any distance to single out.
Each cell has singles, bursts and ring cards. These two seeds shaped the design.

| List | 8 days, seed 1 | 2 days, seed 2 |
|---|---|---|
| The main job alone | 22, 1, 1 | 23, 1, 0 |
| The distance from the past alone | 16, 19, 16 | 14, 17, 24 |
| Those two in turns | 18, 17, 17 | 21, 18, 24 |
| In turns, but the second has only rows that hide, from the farthest row of ten cards for each place | 22, 30, 23 | 23, 29, 24 |
| **The same, from the farther half of all rows** | 20, 39, 32 | not run |

Plain turns fail both ways. The second view spends nearly all its places on honest rows in sparse places, which the first has already judged, and better.

So the second view keeps to where the first is blind: rows whose neighbours in the main job are mostly of their own day. Few honest rows are like that: 13 cards of 18,000 on seed 1.
It then takes few places, and can reach bursts that are not far at all. The list gives up one place of the first view for each card that hides.

One scale for both was weighed, by scoring each row against the past as `score` does. It was not built. A burst would have to be as odd as a single fraud that makes the list, and that is half of them here.

## The numbers in the rule

- **How many neighbours.** Most of the 20, and more than chance gives. With one earlier day, "most" alone took 11,880 honest cards.
  A first bound let chance pass one row a night, and that row took the second place of a test's list. It is now one night in twenty.
- **The farther half.** Subscriptions that are billed on one day hide too, but lie no farther from the past than most rows. It cost one burst in 40 on each seed.
- **Rings.** A new bot of a thousand cards would take half of the list, and all of the second view. Cards that vouch for each other count as one finding, and their further cards share a tenth of the list.
  No run had such a bot: the tenth follows from the wish to keep nine tenths of the first view.
- **A large day.** Only its 262,144 farthest rows are looked at, and the farthest of ten cards for each place. At 40 million rows a day that is the top 0.7%, so there the second view finds only bursts that are far.
  To do better, the main job would have to count each row's neighbours of its own day.

Leaving frozen cards out moves the main job's ranks, since their rows held the highest. In one test a planted card kept its score, and went from fourth place to sixth.

## On fresh seeds

These were run once each, after the rule was fixed.

| Days, seed | Singles: the main job, the night | Bursts of 40: the main job, the past, the night | Ring cards of 32 |
|---|---|---|---|
| 30, 3 | 20, 19 | 1, 24, 40 | 32 |
| 8, 4 | 19, 17 | 3, 20, 40 | 32 |
| 2, 5 | 25, 24 | 4, 21, 38 | 32 |

The night has 98% of the bursts, and 94% as many singles as the main job. Seed 4 alone has 89%, just under the aim of 90%. The planted cards take a fifth of the list, and the singles that go are those in the first view's last fifth.

## The second job's time

Three nodes of one core shared four cores, on a machine with a load of 80 to 200, so the CPU times say more. The aim was a quarter on 30 hosts with 30M points, which was **not run**.

| Data | CPU seconds: main, past | Share | By the clock |
|---|---|---|---|
| `ledger`, 1.41M in 30 days, three pairs | 36.9, 7.2; 30.3, 6.2; 27.7, 6.4 | 0.19 to 0.23 | 0.30, 0.29 and 0.41 |
| `cardholders`, 1.67M in 30 days | 38.8, 9.0 | 0.23 | 0.24 |
| `cardholders`, 0.45M in 8 days | 9.3, 4.4 | 0.47 | 0.39 |

Of the first 7.2 s, the search itself took 1.5. The rest is the plan (1.5), the move to the regions (1.5) and their indexes (2.7), all of which the main job has just done for nearly the same points.
Searching for the queries inside the main job's indexes would save those, but needs a search that skips one day's points.

The forecast takes the queries to lie as the points do, and on `ledger` it was 0.87 for 0.87. On `cardholders` two jobs ended over it, at 1.05 for 0.79 and 1.06 for 0.95. The first had repeated a task on the crowded machine, and nearly all its bytes were the points on their way home. The second was not looked into.
