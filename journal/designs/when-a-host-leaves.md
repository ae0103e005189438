# When a host with notice leaves

## The problem

Each node handed over its own files, and the supervisor waited for the nodes that happened to run. A node went by the catalog's lists, and left early whenever it judged that waiting was useless.
Four rounds of guards each closed one such judgement ([during a restore](../bugs/notice-during-a-restore.md), [with an orphan](../bugs/notice-left-with-an-orphan.md)), and independent checks then showed seven ways
in which real hosts still left with the last copies of acknowledged files, most of their notice unused, and exit code 0.

## The rule

A host leaves when every sealed file on its disks has been read back from a host that stays, or at the deadline, or on SIGINT. The supervisor applies it (`cluster/repair/notice.py`, `last_copies.py`), in three steps for each disk:

1. It records the notice. From that revision on, no ingest, commit, repair or drain counts on the node.
2. It lists the disk, has each file read back by a node of another host, and sends the file there first if need be.
3. One transaction shows that none of those nodes has restarted or given notice since. One that gets notice later finds the file in its own step 2.

| State | What happens |
|---|---|
| `kestrel host` is loading | SIGTERM is blocked from the command's first line, and taken once the handler is there. |
| A node is starting, has crashed or is paused | Nothing special: the supervisor reads the disk and sends from it. Nodes are restarted as usual, and join with the notice in their record. |
| A node's join is on its way | The join compares `last-notice/NODE`, which step 1 writes. So it lands before step 1, which amends its record, or it is refused. |
| The disk is failing | What it still gives is sent. A file that it will not give, and that no other host has, keeps the host until the deadline. |
| The disk is stuck | Only that disk's threads wait, and they do not keep the process from ending. |
| etcd does not answer | It tries again. Only a host with empty disks leaves. |
| A restore is under way | The attempt fails, and begins again at step 1 under the new catalog. It waits for a node that stays to join. |
| Orphans, reported or not | A folder is excused only if the catalog has discarded it, or has opened it and nothing shows that it was sealed. The keeper gets the label and the mark too. |
| An ingest or a commit in flight | Its transaction compares the holders' records, so it lands before step 1 and is listed, or it is refused and stores elsewhere. |
| Both holders have notice | Neither counts the other, by step 3. |
| The target gets notice just after the copy | Before step 3, another target is found. After it, the file is the target's to hand on. |
| Every host has notice | Each waits out its notice. A refused commit waits too, or sixteen refusals would fail its job. |
| `kestrel node` gets SIGTERM | It applies the same rule to its own disk. It also does so if its supervisor dies during a notice. |
| The disk is another catalog's | Nothing is sent from it, and the host stays until the deadline. |

At the deadline, a host that has not finished step 3 says that last copies may leave with it, and exits with 7.

## Stuck disks

A receiver with a stuck disk answers pings and never takes the file. Each cost half of the notice, so two used it up.

| Option | Verdict |
|---|---|
| A shorter limit on a write | It would fail every large file on a slow link, each time. |
| Send to several at once | It divides the link by as many, when all is well too. |
| Watch a write's progress | A stuck sync comes after the last byte, and looks like a slow one. |
| **Ask more after a pause, and give up on none** (`core/hedging.py`) | Chosen. The pause is a tenth of the notice, plus the time that the files in flight need at 100 MB/s. Each wave is twice as wide, so two stuck receivers cost one pause, and six cost two. A node with an overdue call is asked last. |

The host's own frozen disk kept it from ending, since its last act was to join the thread that writes its log. A bounded wait is not enough: Linux cannot end a process of which one thread waits for a frozen disk.
So the supervisor's lines are written by a child. It also waited 13 s for each node that could not die, and now waits that long for all together.

## What lost

These were judged by reasoning, and only the first was ever built.

| Option | Why not |
|---|---|
| The node hands over, with a guard for each state | It lost data after each of four rounds. |
| The supervisor restarts the nodes, and others fetch from them | A node serves only once it has joined. One that cannot start or join would take its files with it. |
| The supervisor serves the disk on a port of its own | Every firewall would need a new hole. |
| Leave at once if most hosts are off or leaving | A restore looks the same, and so does a cluster whose hosts have often been replaced. The latter also kept every later host from waiting for the job. |
| Leave at once if every host has notice | A restart of the lasting hosts beside a preemption looks the same. |
| Send files while etcd is away | Nodes take no file until they have joined, and nothing says which of them stay. |

## What it costs

- SIGTERM to every host now takes all of `notice_seconds`, where it took about 4 s, and ends with 7. SIGINT and `kestrel down` are as quick as before.
- A file is sent from memory, twelve at a time for each disk or two above 32 MiB, and the target then reads it once more.
- Python's own start, before the command's first line, still ends on SIGTERM. Such a host has served nothing, and the signal shows in its exit status.

In those checks' stories on one crowded machine, with seven hosts, those with notice left after 0.9 s (crashed node), 1.3 s (starting), 2.3 s (orphans) and 3.5 s (failing disk), and no file was lost.

## Tests

`tests/cluster/repair/test_last_copies.py` has a story for each state, and `tests/cluster/jobs/test_notice.py` those of commits. `test_random_notices.py` draws them together.
