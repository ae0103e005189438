# What we take from PkNN and PGBJ, and what we do not

Both divide space into Voronoi cells around pivots, give each machine some cells, and copy to it the foreign
*support* points that its own points might need. They differ in when they decide what to copy.

**PGBJ** (Lu et al., 2012) decides before any search, from the radii of cells and the distances between pivots.
**PkNN** (Kuhlman et al., 2017) searches each cell first, and copies what lies within the cell's largest k-th
distance. Its published replication of 1.2 to 1.9 is on data that is intrinsically two-dimensional.

| Idea | From | Here |
|---|---|---|
| Search at home first, then copy | PkNN | Taken. It is why there are rounds. |
| Distance to the bisector as the bound | both | Taken, and tightened to the cell as a polytope. |
| Group small cells into machines | PGBJ | Taken. A border inside a region is free. |
| Bounds fixed before searching | PGBJ | Not taken. In 24 dimensions they exclude next to nothing. |
| One support radius for a whole cell | PkNN | Not taken. One sparse point widens everyone's support. Each point uses its own radius. |
| Outliers as one-point cells, above a threshold | PkNN | Not needed, as every point has its own radius. In 24 dimensions the threshold would make every point an outlier. |
| Cells are never split | PkNN | Not taken. A bot's cell is split again at its own scale; noise is tiled; exact repeats stay where they lie. |
| Prune at equality | PkNN | Not taken. It loses ties, which here are decided by id. |
| Copy whole points | both | Not taken. A point first travels as a sketch, and is completed only if someone needs it. |

So support here is adaptive to the point, not to the cell, and is *asked for* rather than pushed.
[exchange.md](exchange.md) has the protocol and its numbers, and [regions.md](regions.md) compares the bounds.
