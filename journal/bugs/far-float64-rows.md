# A far float64 row cost hundreds of times its brute force

**Who found it.** An independent check of the search.

**How it showed.** Twenty float64 queries with a placeholder of 1e9 took 15 s among 60,000 points, with k = 200. Heavy-tailed queries among points
of a far smaller scale took 53 ms each among 10,150 points, with k = 130.

**Cause.** There were two.

- A far row's rounding error covers all the points, so no number of candidates proves it. It was still searched again for 4, 16, 64 and 256 times as many,
  and a search takes time with the square of that width.
- A query that is too far for a patch's frame passed every few finds through a sorting network as long as its whole list, in one lane of sixteen.
  That slowed float32 too: 200 far queries among 30,000 points took 1.1 s with k = 500.

**Fix.** A row goes to the tree once the square of the next width would pass four times the number of coordinates, which is the most that the tree can measure.
The rule compares costs and does not guess why the row failed, so it holds for any data. A far query now gathers an eighth of its list's length
in finds, and merges them at once. Meanwhile its reach is only longer than it could be, so nothing is lost. The twenty queries take 0.16 s, and NumPy takes 0.21 s.

**Not built.** Calling a row far by its norm would send rows to the tree that one widening proves, and mixed scales defeat it. A range join in place of
the widenings would be linear, but cannot use the product of bytes that wide vectors need.

**Test.** `far_float64_queries_are_not_searched_for_ever_more_candidates` in `crates/search/tests/work.rs` counts the attempts.
`outliers_at_any_distance_find_their_neighbours` in `exactness.rs` checks the merge's answers, but no test counts its moves.
In 600 random jobs of thirteen shapes, the worst took 6,800 ns for each pair of a query and a point, and now takes 153 ns. Jobs under 0.15 s, or with k over a tenth of the points, were not counted.

**Cost.** A row with true ties and a large k goes to the tree sooner, which in many dimensions is nearly brute force.
On a grid of tenths, 5,000 points of 24 dimensions with k = 200 took 0.95 s for 0.41, and 20,000 with k = 20 took no longer. All figures are single runs on a busy machine.
