# Knots: answering a new bot in its shards

**The problem.** A new bot is up to 36 million queries that lie together, away from the points. All fall in one region, each takes about 250 µs there, and each visits about 188 of 400 regions, of which 3 hold a neighbour.

**The choice.** The survey finds groups among the probes whose members lie within a quarter of their distance from the points, and takes each group's median as a centre.
In the scan, each shard offers its points that are nearest to each centre, and the plan keeps the nearest 1,024, with the distance R of the next.
A shard of queries searches those, and stores a list if its k-distance and the query's distance from the centre add up to less than R. Any other query is routed, so a bad centre costs only time.
`crates/partition/src/knots.rs` has the proof. The planner puts its probes to the same test, so the forecast counts only what is routed.

Two cases need more than that inequality. If the points have the bot's copies too, R would be zero, so a knot holds only k copies of a vector. And where distances tie, as on a lattice, the k-distance may equal R. A query that equals the centre is then still proved, since the knot's order is its own.

## Options

| Option | Result |
|---|---|
| Fold equal queries, as the main job folds equal points | Nothing for a jittered bot. |
| Follow a near query's answer | 3 visits in place of 188, but still all on one node. |
| Send the bot's rows by sketch | A replication of 0.81, but still all on one node. |
| Let the plan guess R, and have shards of points send what lies within it during `route` | A further barrier, and no bound on the bytes if the guess is long. |
| **Gather a count of points in the scan** | No new stage, and no guess. |

How many points a knot needs, for three bots beside 11.6 million points of `ledger`:

| Points | Proved, at the generator's jitter | At 100 times that | µs for each query |
|---|---|---|---|
| 100 | 100% | 8 to 24% | 2 |
| 1,000 | 100% | 62 to 75% | 3.5 |
| 10,000 | 100% | 96 to 98% | 16 |

With 600,000 points of `ledger`, 40,000 queries and 60 regions, in one process:

| Day | Replication | Forecast |
|---|---|---|
| Ordinary | 1.77 | 1.78 |
| A bot, equal or jittered, or 100 times as wide | 0.69 | 0.70 |
| Six sevenths a bot | 0.86 | 0.86 |

## Limits

A job has at most 16 knots, and each must have more queries than the scan would gather points for it: about 2,000 in a small job, and 120,000 at full size. Other groups are routed, and their regions get parts.
The knots' points count as the plan's bytes, and not as replication.
A bot that is jittered on both sides has no knot. Its points are cut into regions like any others, and its queries follow them.
