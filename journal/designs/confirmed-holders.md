# Recording a copy only while its holder is unchanged

**The problem.** A node confirms that a file is fsynced, and some time later a transaction records that copy. A node that
comes back with an empty disk owns up only to the copies that are on record by then, and open folders are not repaired. So a
disk that is replaced between the two steps loses its copies unseen, while `status` says that every file is on two hosts.

A trial showed it: with the coordinator held at `commit.before` and one disk replaced, the job committed with files
on one host; with two in turn, `run` exited 0 and `export` exited 10. Ingest had met the same gap and compared its holders'
memberships, but only 120 of them, since etcd takes 128 comparisons in a transaction. Repair had the gap too, until the new
holder's next maintenance pass.

**The rule.** Every transaction that records a copy compares the revision that created its holder's membership key
(`membership.is_unchanged`). That key goes when the node's lease ends, and a node removes its old one before it reconciles its disk.
So either the record comes first and the node's reconciliation sees it, or the record is refused. A refused ingest sends those
shards again. A refused commit leaves the job running, and the coordinator takes it up as a successor would, from the files
that the stores now list. No new path of recovery was needed.

## A thousand comparisons in one transaction

Only the last option was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| One comparison over the range of members: none has joined since the confirmations | It cannot see a deletion, so a job commits on holders that are known to be dead. And any node's restart would refuse every commit and ingest. |
| The same, after a read of the members, under a short lease that bounds the read's age | It narrows the gap to seconds, and rests a promise on a clock. |
| Raise `--max-txn-ops` | It does nothing for an etcd that the user brings. |
| A chain of nested transactions | etcd gives a nested one only what its parent leaves of the 128. |
| Seal the folder, check the holders, then publish | A second state for results and batches, which every reader and the collector would have to know. |
| **Nested transactions side by side, each able to veto** | Exact, one request, and etcd's default limits. |

Siblings do not share a budget, so 64 comparisons fit in each. A nested transaction cannot choose its parent's branch, but its
`else` can put a key under a lease that does not exist, and etcd checks every put on the chosen path before it applies any.
Ingest already relied on that for its own lease. The room is about 3,500 comparisons; beyond it etcd refuses the request, and says so.
`test_a_transaction_holds_to_every_one_of_thousands_of_comparisons` holds this against the etcd that is installed, and
`tests/cluster/storage/test_holders.py` ingests onto 1,000 real stores. The comparisons take about 90 kB of a commit at 1,000 nodes.

**Beyond 3,644 holders** etcd refused that flat list, so a job on 4,000 nodes would have failed after all its work. The vetoes now form a tree. A child gets what its
parent leaves of the 128, so the sizes along a path add up, while the room multiplies: four levels of 16 hold 65,536 comparisons in the 64 that the outer transaction leaves.
The request's size now binds first, at about 15,000 holders on an etcd with default limits (by arithmetic). The test goes to 8,200, since an ingest compares two keys for each holder.
The guarantee is the same, as every comparison is still made in the one transaction. A counter of departures would have been shorter, but nobody writes one when a lease ends.

**What remains.** A holder that has died, and whose lease has not yet ended, still counts. Nothing can tell that from a death just
after the commit, which the second copy is for.

## Why the promise check missed it

It did replace a disk at `commit.before`. But it let the commit go as soon as the disk was out, so repair made the second copy
before the next fault, and a short commit looked like a good one followed by a crash. Every run now ends its faults with a script that
waits until the cluster is whole again *before* it lets the commit or the acknowledgement go, holds repair, and then takes one more disk.
