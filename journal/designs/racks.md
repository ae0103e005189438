# Racks, copysets, and a result that is made again

With 2,400 shards scattered over 400 hosts, almost every rack of 20 held both copies of some shard, and 3% of all pairs of hosts did.
The figures in this table are arithmetic.

| Question | Choice | What lost, and why |
|---|---|---|
| Where does the rule live? | In one Rust type, which Python calls. Members publish their rack and their rule, and the strictest counts. | Each client's own file: an old one would acknowledge in one rack. |
| What if one rack is left? | Nothing is acknowledged or committed. Repair still makes a second copy there. | Going on with a warning, which weakens the promise just when it matters. |
| Which hosts share files? | Copysets of four: 600 of 79,800 pairs, or 0.75%. A lost host's files come from 3 hosts, not 12, so repair takes about five times as long. | Partners by a hash of each pair, which would load the hosts unevenly. |
| What of an added host? | The file names its copyset. | Dealing all hosts out again, which makes new fatal pairs at each addition. |
| Who makes a third copy? | The schedule, as for any copy that is lacking. | The worker, which would hold its task longer. |
| How is a lost result made again? | A second job replaces the whole result, if its digest is the same. | Making one file again, since another plan makes other files; and queueing the job itself, which would undo its commit. |

Orphans are still found by listing the disks, since the catalog has no list of their copies. Their targets and their copying are repair's.

Two guesses were wrong. A job first looked for lost hosts in its coordinator's cluster file, and so missed one that had been added since.
And a remake's id first ended in `~again`, which a user's id may too.

## Racks destroyed

`bench/main_job.py --racks 8` ran `ledger` on hosts that shared four cores of a busy machine. Each rack went with its disks. Every job committed with its dataset's one digest, and passed `verify --quick`.

| Points, hosts | Rack | Round | Seconds | Replication | Tasks redone |
|---|---|---|---|---|---|
| 3M, 24 | None | | 59, 73 | 1.60 | 0, 3 |
| | 0, with a member of etcd | 2 | 65, 67 | 1.75, 1.88 | 23, 34 |
| 1.5M, 40 | 1, with a member of etcd | 1 | 59 | 1.74 | 6 |
| | 4 | 3 | 67 | 1.87 | 22 |
| | 2, with a member of etcd | 4 | 74 | 1.98 | 53 |

The last three followed each other on one cluster. Nothing needed mending. The times show little, since a lost host gave its share of the cores to the rest, and 30M points were not run.

Racks of adjacent hosts that were never named can still lose a file, so trials of those gave way to `tests/cluster/repair/test_racks.py`. A trial of notice that allowed 0.2% of the CPU time to be redone cannot be judged
on a crowded machine, where speculative attempts alone redid over 1%. `tests/cluster/jobs/test_notice.py` and the simulation's `notice.rs` take its place, and count tasks.
