# Members that were only cut off went on with the old catalog

The protocol that this entry describes has since been [replaced by write-offs](../designs/write-offs.md).

**How it showed.** The three members were paused, and named in a restore's `--without`. They woke while the others were out of reach, and
committed other rows under an id for a client that had never seen the restore.

**Cause.** They had a quorum, and nothing could tell them of the restore. A first fix stopped them only while most hosts had lost their leases.
That left out old members with half of the hosts, and the time before the leases end.

**Fix.** The two sides now need sets of hosts that must meet (`cluster/restore/exclusion.py`). Every host of a restore knows of it durably before it counts.

| Hosts | A restored catalog that left out two or more control hosts begins with | With two control hosts silent, a catalog goes on with |
|---|---|---|
| 4 | 2 | 3 |
| 5 | 2 | 4 |
| 6 | 3 | 4 |
| 7 or more | more than half | half |

- The hosts are asked directly, before an ingest is recorded and again before it is acknowledged, and before and after a commit's label is stored.
  A catalog that begins after the last look finds the label, and refuses the id.
- They are asked before and after a `drop`, `delete` or `orphans discard` too. The old side's nodes would delete files that the restored catalog lists, and may hold their only copies.
- A control host *writes off* another that is silent or drained: first on its own disk, and then in the catalog. A restored catalog does not begin on
  those two, so the old one need not fear them, and hosts can be lost one after another. A host that has lost that note writes off itself.
  So does one that was appended and has never started, since it has none: at first, two such stopped every ingest of a cluster that was growing from three hosts.
- With six hosts or fewer, a restored catalog has too few to go on, so it writes off those that it left out. A second restore, on those, would then begin
  beside it. So there a restore begins by itself only if it leaves out nothing but members: any two such have the spare hosts in common.
  A member notes who the members are in `HOST_DIR/written-off` too. At first only `etcd/data` said so, and old members that had lost it passed for spare hosts.
  A restore may also leave out just those that a working catalog already goes on without, or a restore could not be repeated.
- Where the hosts cannot settle it, a person does, with `kestrel etcd write-off HOST...`.

**What no rule can do.** Three members of five that hear nothing from the other two see the same whether those are dead or run a restored catalog. The two see the same
whether the three are dead or cut off. So one side must stop although the other may be dead, and we chose the one that lets a restore work. Two catalogs now need a wrong
`--without` and one thing more:

- A false `etcd write-off`, or a false `disk-is-current` beside a host that has forgotten the restore.
- A false `orphans write-off` of both hosts with a commit's label, while that commit stands still between its last look and its transaction.
- The loss of both disks on which the restored catalog began, before any other control host has heard of it. That catalog is then gone, and nobody is left to tell of it.
- Two sides whose `cluster.toml` lists different hosts, or a side that runs an earlier release.

**Test.** `tests/cluster/restore/test_exclusion_model.py` tries every partition of four to nine hosts, every order of write-offs, and every pair of restores. It finds two catalogs when a threshold
is one lower, when the catalog is told before the disk, or when any restore may begin by itself. `tests/cluster/restore/test_replaced_catalog.py` stages five hosts before and after the
leases end, seven hosts split either way, a second restore with and without the old members' data, a repeated one, and two hosts lost in turn. `test_cut_off_members.py` has the deletions, and `test_half_alive.py`
the appended hosts and a stuck disk.

**Cost.**

- Four or five hosts take no batch, commit no job and delete nothing after losing two control hosts *within one lease*, nor do six after losing three, until one returns or is written off.
  On one machine that is so only if their folders are gone too, since a stopped host is read from its disk. That is done only when the others are not enough, as the disk may be stuck.
- Some restores that leave out two or more hosts acknowledge nothing until all of those have returned or are written off.
- With four hosts or more, each ingest, commit and deletion asks the control hosts twice, and each control host reads a few keys twice a second.
  `etcd replace` of a dead host waits for its lease to end.
- There are new keys under `etcd/written-off/` and `etcd/left-out/`, the key `etcd/hosts-at-restore`, and a file `HOST_DIR/written-off`. Earlier releases pass over them.

**The first case again,** at 69b8d2e. As it was written, it now stops early: the restored catalog [runs no job](jobs-before-the-catalog-is-whole.md) while the three paused hosts are unheard.
With `orphans write-off` of those three added, the job committed there, and on the old side `ingest` and `run` both exited with 7.

## They still answered reads, and believed a host that had forgotten

**How it showed.** The same old members listed a dataset without a batch that the restored catalog had acknowledged. And once one of the restore's two hosts came back with an empty disk,
they acknowledged again. We had thought both beyond repair: the second looks just like one dead host and one new disk.

**Cause.** Reads never asked the hosts. And a host's "I know of no restore" was believed as soon as it started, as were the hosts that it then wrote off, although both came from a disk that may forget.

**Fix.** One dead host and one new disk are two faults, and may stop the cluster if they come together. If they come in turn, one host has written off the other, and the catalog knows.

- Every command that answers from the catalog first takes the same look (`cluster/restore/census.py`). One look is enough: what another catalog acknowledges later is concurrent with the command.
  `cancel` looks before and after. `status` answers, and says what the look found.
- A supervisor or node is *unsure* from its start, or from when its disk shows less than it did. Nothing on a disk tells an old copy from a current one, so this holds for every restart.
  It has caught up once it finds that the catalog may go on without its own word, or has seen a restored catalog that had yet to start, or members about to start on an operator's word.
- An unsure host is not counted, writes off nobody, and does not clear a pair whose other host is silent. Two unsure hosts clear each other, or no cluster could start cold.
- A note from before a restart may lack a write-off on which the old catalog counts. So a host that has not since compared it with a working catalog brings itself to a restored one as written off.
  And a restored catalog begins only on hosts that still answer with such a note as they brought.

**Test.** `tests/cluster/restore/test_cut_off_members.py` has each kind of read, an emptied disk, a disk that was set back after the restore (on a control host of five, and on another of seven), and one that was set back before it.
Those fail without the fix. It also has what must go on: hosts that are lost, restarted and replaced in turn, and a restore without one dead host. Another takes a host away between its note and the beginning, and fails if the notes are not asked for again. `test_exclusion_model.py` lets any hosts forget,
and finds two catalogs if they are believed.

**Cost.**

- Whatever stopped acknowledgements now stops reads, exports and backups too, until the hosts return or are written off. A reader cannot write them off.
- If two control hosts go down together, it is no longer enough that one returns.
- A restore that leaves out two or more hosts needs `etcd write-off` unless two of its control hosts have run since the old catalog worked.
- With four hosts or more, each command makes one more transaction and asks the control hosts. It hangs up on the slow ones, so a paused one does not delay it.
- A host's report has two more fields, sent only to those who ask for it. A host of an earlier release counts as sure. No file or key has changed.

## After a power cut, vouching was no longer enough

**How it showed.** All power was lost, and one of the first five hosts never returned. The operator vouched for the members' disks, as `status` asked, and etcd started. Yet every command exited with 7,
even the export of a committed job, on four, five and eight hosts alike.

**Cause.** Every host had restarted, so none was sure, and each made a pair with the silent one. None could ever catch up, although the operator had just said that there was no restore.

**Fix.** A supervisor has caught up once it sees that the members are about to start on that word. The word is removed when they serve, so they first wait until the hosts that answer are sure,
or for 15 s. It writes off nobody, so two silent hosts still stop the catalog, and a host that starts later is unsure as before.

**Test.** `test_cut_off_members.py` loses a spare host of four, and a member of five. Both fail without the fix.

**Cost.** A false word is believed here too, as it was before hosts could be unsure.

## A true word outlived a restore

**How it showed.** The operator vouched for three members that were off, gave up on them, and restored on the other two hosts. Within the word's ten minutes those two failed, one came back
with an empty disk, and the members returned. They listed a dataset without a batch that the restored catalog had acknowledged. Both the word and `--without` had been true.

**Cause.** The word caught up whoever heard it, even a host that had started, and forgotten a restore, since it was given.

**Fix.** A supervisor takes a member's word only if it has first seen that member without one. The word then covers the time before the process, and the process covers the rest, with no clock involved.
For the same reason, the word no longer excuses a disk that has lost a marker while the process ran.

**Test.** `test_a_word_outlives_no_restart_and_speaks_for_no_host_that_starts_later`, which has replaced the tests of this section and the next three.

**Cost.** A file that is touched before the hosts have started still starts etcd, but catches up nobody, so the dead host needs `etcd write-off` too.
While there is no quorum and a control host is silent, each supervisor asks the others once more in each round.

## An old word seemed new once the clock caught up

**How it showed.** As above, but the members came back with clocks that were more than ten minutes behind the file, as they may be after a power cut. The same stale listing followed.

**Cause.** A word that is dated so far ahead is not in force, so the members were first seen without one. When it came into force, it passed for a new one.

**Fix.** Each member reports its file's modification time, in force or not. A supervisor takes a word only if that differs from what it first saw there.
So touching the file again now also speaks for the hosts that have started since the first touch.

**Test.** A case with a slow clock, which went with the file.

**Cost.** One more field in a host's report, sent only to those who ask whether it is sure.

## An old word seemed new when its file was put back

**How it showed.** As above, but the members were first seen without a word, or with a later one. Then the file from before the restore came back with its old date, as it may with a disk. The same stale listing followed.

**Cause.** Any date that differed from the first one counted as a new word. To ask for a later one is not enough, since any date is later than none.

**Fix.** Each member also reports its clock. A word counts only if it is dated after that member's first answer too.

**Test.** One put the file back, and went with it. Another is for the fix two sections up, that a word does not excuse a marker which was lost while the process ran. It fails if that is undone.

**Cost.** One more field in the same report. A member of an earlier release lacks it, and is judged as before.

## An old word that was put back seemed new to a slow clock

**How it showed.** As above, but the members' clocks were five minutes behind the file when it came back. The same stale listing followed.

**Cause.** Any date after the member's first answer counted, even one that its clock had yet to reach. And once a clock had been set back, no true word counted.

**Fix.** A word counts only if it appears at its date: between the member's last answer without it and its first with it, give or take 5 s. A clock that is set back takes the time of the first answer with it.

**Test.** One put the file back under a slow clock, and went with it.

**Cost.** Where files are dated by another machine's clock that is more than 5 s off, a true word catches up nobody, and the dead host needs `etcd write-off`.

**What is left.** A file that comes back just as a slow clock passes its date, or while the member is away and its clock does, is just what a `touch` at that time leaves. That test's second case was expected to fail.

The file has since been replaced by a command, which closes this: see [vouching.md](../designs/vouching.md).
