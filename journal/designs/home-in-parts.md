# The search at home, in 16 parts

**The problem.** On 400 machines `search` took 69 CPU seconds each, or 23 µs a point, and `index` took 10. We blamed the 16 independent parts, which
[test most pairs twice](sweep-at-home.md#why-parts-gain-so-little), and aimed at 40 seconds.

**The outcome.** The aim was missed. Parts cost only a sixth more than a whole search, so we kept them. Fewer cache misses made the search 4 to 8% faster.
Every other idea gained under 3% or lost.

All figures are CPU time on one thread of a crowded Zen 5, held to AVX2, with k of 20. The versions that are compared ran at once on one core, and gave the same lists.
The same run took 16 to 35 µs a point as the load changed, so only ratios count. The two *regions* have 2.7M and 3.4M points, as dense as the full load's.

## Where a part's time goes

A central part of the first region, for each point. A *test* is one query against 16 points, and a *hit* is a pair that is then measured.

| Step | µs | Tests | Tiles projected | Points sorted | Hits | Keys inserted |
|---|---|---|---|---|---|---|
| Its own group, with the seed, the part's k-means and the ranking | 5.2 | 97 | 0 | 1 | 62 | 31 |
| The 6 nearest groups | 2.4 | 180 | 1 | 4 | 26 | 10 |
| The next 18 | 3.4 | 297 | 2 | 13 | 20 | 8 |
| The next 72 | 4.7 | 400 | 9 | 53 | 11 | 4.5 |
| The other 1,800 | 8.7 | 336 | 179 | 261 | 3.5 | 1.3 |

A whole search makes 1,225 tests, where this part makes 1,310 and others up to 1,540. It gains almost only in the last row, where it projects and sorts half as much.
The pair's kernel was 56% of the time, measuring and offering 17%, and no other step over 4%.

## The wrong guess: that parts are the cost

The first region took 19.8 µs a point whole and 23.4 in 16 parts. So the most that any sharing between parts can gain is 15%, or 18% without the system's time. We built neither way of getting it.

- **An owner searches its remaining parts together.** One task is then ten times as long as its siblings. The pace, the test for late tasks and the choice of scouts all rest on even parts, and a team that rebuilds a region must not do it.
- **A part offers what it finds to later parts.** Those need tight limits first, which take the first four rows above for the whole region. So the first part would still do over half of the work.

## What gained

| Change | Gain by itself |
|---|---|
| A group's keys lie together, and not in its members' scattered rows. An insertion has no masked store and no branch. | 4%, with a cheaper setting of reaches that was not kept |
| A group's rows and entries are prefetched in order when it is taken in hand. | 2% |
| Bands of 16 groups, for 8 | 0.7% |
| A far meeting's few hits wait until their block has 128. | 0.4% |

| Data | Before, µs a point | After |
|---|---|---|
| All 16 parts of the first region, with the making of its groups | 22.8 | 21.8 |
| Three of 16 parts of the second region | 19.3 | 17.7 |
| `ledger` 1M, whole; with k of 1 | 14.1; 5.2 | 13.5; 4.9 |
| An encoder's 1M | 8.7 | 8.0 |
| `broad` 1M | 14.3 | 13.1 |
| 64 dimensions, 500,000 | 21.6 | 19.5 |
| 100,000 points, which walk; with k of 100, which are swept | 9.8; 37.3 | 9.6; 35.6 |

We timed the index's own calls, and no whole job. The keys still take no memory of their own. They lie in the lists' room for distances, and their entries move to the room for positions before the ranking overwrites them.

## What gained nothing

- **Stand-ins** ([the patch](home-in-parts-stand-ins.patch)). The seed's k estimates fill the keys, and a group meets itself only after its 24 nearest. We expected its own group to hold a quarter of a point's neighbours, but it holds about half. Hits fell from 112 to 96, tests rose by 2%, and the time was the same.
- **Far meetings with the sides exchanged** (the same patch). About 350 points stay for far fewer queries, so we made the tiles of the queries. Points sorted fell from 273 to 88, but tests rose from 330 to 503, and raising the other side's bytes took the rest.
- **Blocks by radius.** With the longest fifth of the true radii in blocks of their own, far meetings sorted 229 points for 294, and made 618 tests for 448.
- **Finer bytes.** As an oracle, half the error gains 7%, and a quarter of it with an exact line hardly more. An exact line alone gains 1%. All 24 axes lose 4%.
- **Knots left to the walk at once.** Near duplicates are 7 and 11% of the regions' vectors. Sending every knot of over 20 gained 5% in the second region and lost 2% in the first. Sending only those of 250 or more gained 2% and lost 3%.
- **Prefetching a hit's vector as soon as it is found,** with hits handed over every 8 to 48, lost 3 to 6%.
- **Under 2% either way, or a loss of up to 4%:** a part's groups of 0.6 to 1.7 times the size, the region's of 0.6 to 2; one to ten passes of k-means; other ends of the rounds; more buckets or less slack in the seed; outliers from 1.5 or 1.8 times the median.
- **`index`** ([the patch](home-in-parts-trading.patch)). With each leaf's rows in tiles, trading needs one multiplication a row, but building gained only 3%. Its time is in sorting and exchanging the rows that move. Building is 1.2 to 2 µs a point, of the stage's 3.3.
- **`profile`** searches at most 16,384 points, so we left it.

## The floor

A part's 1,310 tests take at least 2.1 µs at six cycles each. Its 190 projections, 330 sorted points and 120 hits take perhaps 2.5 more, and k-means and the ranking 1.5. We *estimate* a floor of 6 µs, on a core that is not shared.

## Open

A worker's first part still walks. With the making of the groups, sweeping it costs only 0 to 12% more than that, and an owner makes the groups anyway. So it would save about 2% of a calm `search`.
