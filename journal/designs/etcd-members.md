# etcd is founded once, and its members stay where they are

**The problem.** At 7134446 a spare host took the place of a member that had been away for a minute, the former
member emptied its folder when it came back, and three empty hosts founded etcd. Each rule was reasonable, and
together they lost the catalog. With five hosts, the members drift to the third, fourth and fifth. The power fails and the
third loses its disk. The first three are then all empty, and found a new etcd *with the same cluster id*. The real
members see a quorum that does not list them, and delete their data. We staged this on the old code, and an
acknowledged key was gone. The promise check had three or four hosts, so at most one member could ever move.

## What we chose

- **Founding is a command.** `kestrel etcd found` needs an answer from all five control hosts, and refuses if any has
  consensus data, a folder set aside, or a node that has joined a catalog. The supervisor has no code that can found:
  it always starts etcd with `--initial-cluster-state=existing`.
- **Each founding or restore has a random cluster token,** so etcd itself keeps two of them apart.
- **One key, the member list, names the members' hosts,** and only an operator's command writes it. A host that is on the member list and
  not in etcd's list joins as a learner, and is promoted. That one path serves founding, restoring, replacing a member,
  and an empty disk.
- **Data is renamed, never deleted.**
- **A host is promoted only once every voter has noted it on disk.** So after a power cut, the furthest log among
  the hosts that answer always names a successor to wait for, however often members have been replaced.

## Options that we weighed

| Option | Why not |
|---|---|
| Found when all five control hosts are empty, with no command. | It keeps `init` and `host` as the only steps, but five re-imaged machines would do it again, unasked. |
| A one-time ticket written by `init`. | That folder is copied to every machine, is often read-only, and is copied again to a rebuilt one. |
| Found on three hosts at once. | Interrupted, it leaves one host with data, which looks exactly like the loss of two disks. One host and one rename cannot be half done. Nodes wait for a second voter, so nothing is acknowledged on one disk. |
| Make an empty disk wait for an operator too. | In a cluster of three, a second disk replaced next week would then end the quorum. Rejoining in place moves nothing. |
| Leave the loss of one of two voters to `restore`. | The database file trails the log, so it can lack an acknowledged write. Refilling from the survivor loses none ([etcd-disks.md](etcd-disks.md)). |

## What went, and what it costs

Gone are the spare hosts' timers, automatic founding, the revision that each host saved twice a second and showed to its peers,
the `go-on-alone` file, and our own decoder of protocol buffers. The comparison of logs after a full stop stays, since an old
disk and a lagging one can still outvote the newest.

The six files that run, rejoin and replace members have 522 lines, against 530 in five. Founding and restoring share
another 107 (`etcd/generation.py`), so the whole is larger than it was. A dead member now stays dead until a person replaces it,
and `status` says so. A cluster from before this change has no note beside its data:
start it with `kestrel restore HOST_DIR/etcd/data`.

**A rule that the rewrite lost.** For a while, two members would start beside a third on which etcd failed, if its log ended earlier than theirs. But damage can cut a log short, and if one of
the two was also an old copy, acknowledged writes were lost. A second reading showed that the rewritten test accepted what the old one had refused. They now go on only if the broken log ends at the
same entry as the furthest, or both disks are trusted. The price is that a corrupt member which was merely behind makes a cold start wait for an operator.
The rule narrows the gap and does not close it. A disk counts as broken only after etcd has failed on it twice, and until then a shortened log looks like a lagging one. So two bad disks
out of three, one old and one cut short, can still lose a write, as [etcd-disks](etcd-disks.md) says.
