# A restore and a cold start wait for the same hosts, and for all of them

**The problem.** [Write-offs](write-offs.md) let a restore go without hosts, and retirement let a cold start go without others. Two catalogs are kept apart only if those two sets meet, and
[testers found four ways](../bugs/two-sides-counted-other-hosts.md) in which they did not. The model had passed, because its written-off hosts stayed off for ever, and it retired none.

**The rule** (`cluster/etcd/cold_start.py`, `seats`). The *seats* are the control hosts, less those that are retired. A restored catalog starts once every seat has given up the old one. Members that have
been off start once every seat has answered. Both ask one function. A dead seat is not excused: another machine takes its name, and runs no nodes, so that jobs still wait for the old disks' orphans.

The seats change in two ways:

- **Retirement.** A silent host has no seat if every answering host that has a note has it as drained, and none lists it as a member. Every other seat must answer, so one that knows better is enough.
  An empty disk has no note and no say. Otherwise each lost disk would need a stand-in for every retired host too. The notes are those of 0.5, so an upgrade migrates nothing.
- **Growth.** An added control host is a seat for whoever has read of it. An older file lacks it, so added hosts never make a majority of the members: whatever file a restore has, it takes the old catalog's quorum.
  The catalog records how many hosts there were at first (`etcd/founded`).

**Options.**

| Option | Verdict |
|---|---|
| A guard for each story. | The fifth round of that. |
| A majority of all hosts. | Again a changing set, and it brings back the census. |
| New credentials at each restore. | Old members go on serving old clients. |
| Fixed seats, and keep `--without`. | In an abstract model, two old disks of three still revive the old catalog. |
| Every host answers, and members move freely. | The story of growth remains. `test_the_model_finds_a_majority_on_added_hosts` shows it. |
| Seats that are fixed at the founding. | Safe in that model, up to 247,568 states. But no control host could retire, and a cluster of three would never gain a spare. |
| A list of seats in the catalog, with a command to change it. | A restore and a cold start have no catalog, so it needs a copy on each disk, and agreement between those. The notes of retirement are that already. |
| **All seats, with unanimous retirement, and at most one added member.** | Chosen. |
| A command that records the giving away of a name. | Not built. An empty disk and another machine look the same, and the first needs no word. |

**What went.** `write_offs.py`, `restore/gate.py` and its read before every command, the choice of founders, the second voter's hindrance, the lapse of a restore's list, `etcd write-off` and `restore --without`.
A dead host now retires by `drain` alone, since it can run no catalog that the seats have not yielded to.

**Checked.** `test_restore_model.py` tries every order of events. On four hosts it now allows three forgetful disks, where it allowed one. `test_seats_model.py` draws stories in which every stopped or replaced host returns with any file, and hosts are
drained and taken back. No older catalog acknowledges after a newer while one founding host that was never retired keeps its disk. It catches each of four weakened rules within 120 seeds.

**A wrong guess.** We first noted every drained host as retired, and counted on the members' own lists to keep their seats. But a spare has no such list. A tester drained the three members, cut them off, and restored on a spare.
The model had missed it, since it counted no drained host as a seat that remembers. Now no present or wanted member is noted (`cold_start.retired`), so the seats of any note meet every list of three members.

The same tester then undid two drains while one host was off, and moved members there. Beside two stand-ins, that host's outdated note alone retired them. So a backup's members are seats too, at the price of a stand-in for one that
has retired since. If the backup is as outdated as the note, the hole remains. To give empty disks a veto would close it, but every lost disk would then need a stand-in for each retired host.

**Costs.** A stand-in for each dead seat before a restore. A cluster that has grown can move one member to its new hosts, and not two. One fault, a lost rack and a power cut need no operator, as before.

**What no rule closes.** Every seat forgets, as when all the replaced machines return together. A name is given away while its machine runs. Someone vouches for old disks. A cluster that began as one host must put a majority on added ones,
and one that grew under 0.5 may have done so.

**Left open.** A stand-in that is started with its nodes ends the wait for its name's orphans, as any empty disk has always done. To keep that mark, a node would have to tell a new disk from a host that never ran, and every restore beside a lost disk would need `orphans write-off`.
[One attempt](new-disks.patch) lets only the first host with a new disk end the wait, since every file has a second holder. It closes the case. But two hosts that hand everything over under notice, and return empty, then need a write-off too,
which `test_a_batch_that_a_restored_catalog_has_never_heard_of_is_handed_over` forbids. A hand-over would first have to clear its host's mark.

## Hosts that an upgrade missed

Two spares of 0.4 that went on running counted as silent, so `vouch` let the upgraded members start. After a partition, 0.4's `restore --without` founded a second catalog on the spares.
`vouch` is now refused while a control host answers in another release. One that is off during the vouch, and later starts its old release, can still do this.
