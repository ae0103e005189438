# A restore asks the operator, and ordinary work asks nobody

[Seats](seats.md) have since replaced this design.

**The problem.** A host that a restore leaves out may be dead, or cut off and still running the old catalog. Earlier releases tried to settle that without a person
([the first entry](../bugs/cut-off-members-acknowledge.md) has the protocol). Control hosts wrote each other off on their disks and in the catalog, made pledges, and counted
by noted sizes. Every command, ingest and commit took a census of the hosts, twice if it gave up files. That was 770 lines, and a second consensus protocol.

Each round of guards left a hole, and three were open at once. In each, two catalogs acknowledged although nobody had given a false word:

| Story | What the protocol had assumed |
|---|---|
| A second restore with a longer `cluster.toml`. | That both sides count by the same size. |
| `etcd replace` is cut short on four hosts, and each half is restored. | That two restores have a spare host in common. The rosters had all four as members. |
| A cluster of three is restored on one host, and then grows. | That three hosts have no room for two catalogs. |

Its model had passed each time, since it shared those assumptions. The root is that no rule lets three members go on without two silent hosts, and also lets those two
restore without the three. The protocol chose the restore, so it had to stop the members, and then needed exceptions for every fault that must not stop them.

**Options.**

| Option | Verdict |
|---|---|
| A guard for each hole. | The fourth round of the same. |
| Ask for a word only if the hosts that are left out hold a majority of some known roster. | Rosters lie on disks that are emptied and set back, and a spare that was off knows none. It would spare one command in a rare restore. |
| **Any two control hosts that are left out need a word.** | Chosen. It covers every roster, known or not. The running catalog then needs only etcd's quorum. |
| Every host that is left out needs a word. | Simpler still, but a restore beside one dead host is the common case, and one host cannot run a catalog. |
| Let the restore go ahead, and hold its catalog until the word. | The hosts that it reaches would give up a catalog that may be working, for one that does not. A refusal changes nothing. |
| Keep the word in the catalog, or on the disks. | There is no catalog before a restore, and a word on a disk comes back with an old copy, as [vouching](vouching.md) showed. |

**Now** (`cluster/etcd/write_offs.py`). `kestrel etcd write-off` tells the running supervisors, which hold the word in memory until they restart or hear from the host.
`restore` takes as control hosts all that are named by its file, the supervisors' files, their rosters, the topology on their disks, and the backup. A host is left out unless the restored catalog will
wait for it to give up the old one, or it answers and has no data.

"One host cannot run a catalog" needs three small rules, each against a host that is left out and a second whose disk forgets the restore:

- One of a roster of two needs the word too. The member that stayed on would let its partner start on an old disk. And both hosts of a cluster of two could be restored on, and grow.
- A restored catalog with one voter answers no command unless every control host has yielded (`cluster/restore/gate.py`). That is one read before a command, and all that is left of the census.
- It gains its second voter only if that host's supervisor has run since before the catalog started, or every control host answers or is written off.

**Two wrong guesses.** We first let the second voter join whenever at most one host was silent. The new model broke that on three hosts, in 4 stories of 1,500: the first restore's host is cut off
before it has a second voter, the other two are restored, and one of them crosses over with an empty disk. We then asked for a third host as a witness, and in 1 story of 15,000 the witness had just been added.

**A third was in the model.** A cold start waits for no retired host, and a restore on one was refused only if a better host was on. The pairs had held such a catalog. When they went,
the model of restores was told that the operator never makes one. An independent check then did: two drained spares were restored on after a true write-off, the members came back cut off from them, and both
catalogs acknowledged. That restore is now refused (`cold_start.founders`), and the model's operator does all that the command allows. We did not demand two hosts that are not retired, which
would leave no way to restore on the last spare and a drained one.

**We later did demand them.** With one such host, its disk could be set back, and the old members then started while the retired ones were out of reach. Asking a blank host's report for more does not help: an old disk is not blank.
Dropping retirement would need an operator after every power cut beside a dead spare. The way out that we had missed is the one that the message already gave: any machine can take a dead host's place with an empty disk.
The rule also holds while the retired hosts are off, since one could later become the second voter. The model's operator had been told to avoid such restores, and now does all that the command allows.

**The model.** `tests/cluster/restore/test_write_offs_model.py` draws seeded stories of cuts, restarts, growth, unfinished moves, restores and forgetful disks. Chance alone was too weak: 4,000 stories caught
only one of three weakened rules. So most stories now have one of four openings, and each weakened rule is caught within 200 seeds.

**What it costs.**

- One more command before a restore that goes without two control hosts, or one of two members.
- A false write-off is believed. Before, cut-off members often stopped all the same. They are still fenced as soon as they hear of the restore, and after a restart they wait for every control host.
- Hosts are still *retired* for a cold start (`cluster/etcd/retirement.py`), by the same file as before. A drained host that is off stays retired until it answers.

**What it gains.** No loss of hosts stops a catalog that has its quorum, so four hosts no longer need four racks. A command no longer asks the hosts anything, and a commit neither.

**What is left** cannot be mended by a rule, since no disk that is reached knows of it. A restore cannot ask about control hosts of which nothing that it reaches has heard. That takes an old file, an old backup, and only hosts that were off, or have forgotten, since the cluster grew.
With three hosts, two forgetful disks can bring back an older catalog once the newer has lost its quorum.
