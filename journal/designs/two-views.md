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

