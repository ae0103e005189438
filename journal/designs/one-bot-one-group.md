# One bot, one group

[docs/scores.md](../../docs/scores.md#the-definition) has the rule that came of this.

## The problem

A group was a set of near-duplicates that their lists link. But a vector with more than k copies lists only its copies, and so does one whose copies differ in their last bits.
A bot that sent 300 vectors of one tiny spot, 40 times each, was therefore 300 groups. They filled the report's 200 places, and `groups --members 1` gave a 300th of its cards.

Only vectors can tell that such sets lie together. The scoring stages have none: they start from the stored rows, so that a node that is lost while scoring repeats no search.

## The options

These were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Merge in `kestrel groups` | A folder holds no vectors, so a job and its export would disagree. |
| The driver fetches the reported groups' vectors before the commit | It is one more step at the job's end, in each of three drivers, and it sees only 200 sets. |
| `score-measure` reads the index | A node that is lost while scoring would cost `route` and `index` again. |
| Each repeated vector lists the nearest other vector at home | The groups would depend on where regions end. |
| Keep the vector of each point whose id is the lowest in its list | That is one point in k + 1, or 0.048 of replication, and scores may add only 0.05 in all. |
| The same, if its k-distance is tiny beside its norm | In few dimensions, or with a large offset, every point's is. A bot at the origin is missed. |
| **The same, unless a walk along the lists meets a lower id** | The lowest id must lie well inside the limit for near-duplicates. |

## Why the walk is safe

The task that stores rows does not yet know the job's usual k-distance `u`, and sees only one row group of lists at a time.
A listed point's k-distance is at most twice that of the list. The walk from a point follows only lists whose k-distances are at most 1.4 times its own, so it meets none of over 2.8 times.
If the point would still be a near-duplicate at 3 times its k-distance, all that the walk meets is therefore in its set, and the lowest id of that set is never ruled out.
Any other point may be kept or not, as the plan has it, and is ignored.

The vectors ride in `Owners` and `Settled`, which were on two hosts already. `Settled`, which only small regions write, counts as control bytes, and so its vectors do too.

The same argument lets [a denser point than the lowest id](../bugs/stray-point-as-anchor.md) be the anchor, as it now is.

## What still splits a bot

One task compares the anchors while the job waits, so it takes only the 4,096 largest sets, and only those with more than one point in 262,144 of the job: 4,578 points at 1.2 billion.
A bot of more or smaller sets than that is merged only in part. With k under 5 nothing is merged, since such short lists leave too many points that no walk rules out.

## The cost

On `ledger` at 1M in 16 regions, all of `Owners` is 0.005 of the input's bytes, and scores add 0.018 to the replication in one process.
At 400,000 points in 8 regions they add 0.014, and 8% to the CPU time. That is the mean of three pairs on a busy machine: −1%, +7% and +22%. The anchors' own share was too small to tell apart.
