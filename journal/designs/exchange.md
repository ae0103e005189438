# How regions complete each other's lists

*Superseded by [half-depth-exchange.md](half-depth-exchange.md). The code described here is at `7134446`.*

**Problem.** After the home search, a point near a border must learn of its neighbours beyond it. On a connected
cloud nearly every point is near a border. Its ball touches five other regions, of which one or two hold a true
neighbour. Whatever is spent on each *visit* is multiplied by five, and the limit for everything is 208 bytes
a point, of which the move home already takes 98.

This is now the *frugal* exchange. A job with bytes to spare takes the [direct one](direct-exchange.md).

## Options

The first three were costed from sampled estimates before any code was written. The others were built and run.

| Design | encoder, 64 regions | Why not |
|---|---|---|
| Push support within each cell's largest radius (PkNN) | 11 (estimate, 20M) | One radius for a whole cell. |
| Send each visit as a whole query; answer with (id, distance) | 7.5 (estimate, 20M) | 104 bytes a visit, and 16 for every pair. |
| Meet one way only, with a support radius chosen for each cell | 6.0 (estimate, 20M) | Halves the pairs of regions, but needs a wide radius. |
| **A.** Sketch; the receiver at once lends every point that the sketch may need (`7705432`) | 3.95 (20M) | Lends by the home radius, which is too large. |
| **B.** Sketch; rough distances; tighten; lend only the missing bits (`ead473a`, kept) | 2.85 (20M, with better walls too) | |

A and B, in bytes for each point, with the same digests:

| | encoder 4M, 32 regions | | fashion 4M, 32 regions | | cards 4M, 400 regions | |
|---|---|---|---|---|---|---|
| | A | B | A | B | A | B |
| Move home, id check | 98.3 | 98.3 | 99.4 | 99.4 | 91.6 | 91.6 |
| Sketches | 74.4 | 91.2 | 57.8 | 65.0 | 7.3 | 10.7 |
| Rough distances, requests | | 7.5 | | 6.8 | | 1.9 |
| Points lent | 190.4 | 115.3 | 145.3 | 97.0 | 30.3 | 17.7 |
| Second try after a crowded sketch | 30.4 | in the above | 47.1 | in the above | 3.2 | in the above |
| **Replication** | 3.78 | **3.00** | 3.36 | **2.58** | 1.27 | **1.17** |

A's column has linear prediction in its sketches (below); B's does not, and its sketches are a little finer.
Both have four stages after the home search, and took about the same CPU time on a machine too busy to say more.

Three things make B what it is.

1. **Lend points, do not answer queries.** A lent point serves about five of the borrower's points, and is sent once.
   The price is that the borrower searches again to find the pairs: about a fifth of the CPU time on `encoder`,
   and 3% on `cards`.
2. **Tighten before lending.** A point in a corner of its region has few of its neighbours at home, so its home
   radius is far too large. Distances to within 1% cost three bits each, and let it shrink the radius to about 4%
   above the final one. That cut the points lent from 2.0 to 1.55 for each point. It also does what "nearest
   region first" was meant to do, in one step instead of one for each region.
3. **Never send a bit twice.** A point that is lent across a border has almost always sent its own sketch across that
   border. Sketch grids are powers of two, so the rest of a float is just its rank within its cell: 74 bytes a
   loan instead of 90.

With these there is no support radius to choose for each cell. The dial that remains is between sketches and
*tiles*: where no bound prunes, as inside full-rank noise, regions simply read each other's points.

**A bot next door.** A sketch is only accurate to 3% of its own radius, and a bot is far smaller than that, so one
sketch could mean millions of points. Replies stop at 2k + 8 distances. If the asker would need them all, it asks
again with its exact point, and gets at most k. No message grows with the bot.

## Smaller things

| Tried | Result | Kept |
|---|---|---|
| Sketch error of 1%, 2.5% and 4% of the radius, in A | 3.76, 3.79, 3.78 on encoder: flat | about 3% |
| Predicting each coordinate of a sketch from the earlier ones, by a running covariance (`7705432`) | 16.4 to 14.7 bytes on encoder, 16.2 to 15.8 on fashion, 16.1 to 12.0 on cards; 0.6 µs to write a sketch, and the same work to read it | no: 2% of the bytes for 10% of the time |
| Packing the move home as bucket and rank | 96 bytes become 75 on cards, 82 on encoder | yes |
| Buckets and ranks interleaved, against in two runs | 129 + 134 ns a point to pack and unpack, against 104 + 71 | two runs |
| The same, compiled for AVX2 | 95 + 57 ns | no: under 1% of a job |

## Wrong guesses

- That the sketch's error was what inflated the loans. Cutting it to 1% still lent 1.97 points for each. It was the
  home radius.
- That linear prediction would save a quarter of a sketch. The points that visit one region are spread along a
  curved border, and one covariance fits them poorly.
- That refusing crowded sketches would be rare. In A, allowing twice the error beyond the k-th distance takes in
  1.11^9, or 2.6 times, as many points, and 5% of all points needed a second try.

## Not tried

Visits could be made half as deep. If x and y are neighbours across a wall, one of them is within half their distance
of it, so only that one need be sent, if the receiver searches in both directions. Both sides must agree on the
depth beforehand, and radii vary threefold along one wall. By arithmetic it might save 0.4 on `encoder`.

The borrower's second search could be replaced by naming the pairs, for about 18 bytes a point (an estimate).
That would suit jobs without a limit.
