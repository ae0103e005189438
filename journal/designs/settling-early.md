# Storing most rows in round one

**Problem.** The main job has a machine dying in round three. If every list waits for round four, two
things go wrong. A lost region's whole search is lost with it, and that search is most of the job. And the results,
which are larger than the input and are stored twice, are all written at the end, while no core has work.

## Options

These were compared by arithmetic. Only the last was built.

| Design | After a loss in round three | Result I/O |
|---|---|---|
| Keep all lists until round four; redo a lost region on one node | the whole search of that region | at the end |
| The same, with the redo split over many nodes by query cell | each of those nodes fetches and indexes the whole region, which is replication | at the end |
| Store every region's lists twice after round one | nothing | 240 more bytes a point, twice; replication over 3 |
| **Store a row as soon as its ball touches no other region** | the index, and a search for the open points alone | beside the search |

On clustered data nearly all points are settled by the home search. Their rows go straight to Parquet on two hosts,
with one bit for each point that says so (`Kind::Settled`). A task that redoes the region reads those bits, builds the
same index, and searches only the rest. A node holds several regions, so several nodes share its recovery without
any region being split.

**What it demands.** Rows from the first attempt and open points from the second must be exact complements. So every
task is deterministic to the byte, on any processor and any number of threads, and the scheduler fails the job if a
redone file has another checksum. `crates/rounds/tests/protocol/main.rs` holds that.

**What it costs.** Scores are known only after all lists are, so they cannot be in the same files when those are
written. They are committed as small files of their own, and readers splice the two.

**Where it does not help.** On a connected cloud most points are open, so a lost region repeats most of its search.
With few regions, as under the replication limit, that is a large share of the job.
