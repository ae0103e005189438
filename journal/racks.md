# Racks, copysets, and a result that is made again

With 2,400 shards scattered over 400 hosts, almost every rack of 20 held both copies of some shard, and 3% of all pairs of hosts did.
The figures here are arithmetic. Nothing was timed.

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
