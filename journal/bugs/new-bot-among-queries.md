# A new bot among the queries left one node running

**Found by** testers of ba6d3ef2.

**How it showed.** On eight nodes, with 700,000 copies of one vector among the queries, one node did over half of all the work. A jittered bot away from the points also sent each of its rows to nearly every region, for a replication of up to 9.

**Cause.** Every query went to the region that it fell in, and was searched for by itself.

**Fix.** The plan carries the points that are nearest to each [knot of queries](../designs/knots.md), and `route` answers from those in the shard.

**Test.** `test_bots_are_answered_in_their_shards` and `test_knots_of_any_width_among_any_points_equal_brute_force` in `tests/local/test_queries.py`, `tests/cluster/jobs/test_bot_among_queries.py`, and `crates/rounds/tests/protocol/queries.rs`.
On those eight nodes the busiest now does 1.2 times the mean.

**Cost.** For each knot, `scan` measures every point once more. A job without knots pays only for the search among its probes.

**What failed.** Folding equal rows, as the main job does, gains nothing: no two rows of the generator's bot are equal.
