# An etcd member that returns with an old disk

**The problem.** Raft assumes that a disk never forgets. Say members A and B acknowledged a commit while C lagged, and A
is then restored from an image. A and C are a majority, elect one of themselves, and erase the commit from B.
Nothing on A's disk shows that it is old.

This is how the rules for such a disk were found. The marks, the spare hosts and the automatic founding below have since
been removed: see [etcd-members.md](etcd-members.md).

## First design: never trust a disk while there is a quorum

Every member that restarted was removed, wiped, added as a learner, and promoted when it had caught up (e909390).
That is safe. But until the promotion there were two voters, and neither could be lost. The fault
tests found it twice in about 110 runs: a member died with its disk intact, another host's disk was lost within the
window, and no quorum ever again. The commonest fault had become half of a fatal one.

## Now

A returning member first has the other two commit an entry without it. From then on both hold every committed write and
are in the same term, so any majority includes a member that has everything, whatever the third has forgotten. It
resumes on its disk. It is still removed and added again if the disk is empty, if etcd will not start on it (as when the
leader remembers more of it than it does), or if it is known to be old: each host keeps a *mark*, the revision that its disk
has reached, and its peers remember the furthest one that they were shown.

If a second disk is lost while one member is being added again, the last voter holds every write, since each
needed both. Once every control host has answered and none has a rival disk, the empty member takes its old seat with an
empty log: it cannot stand for election, so it elects the last disk and is filled from it. The same rule lets a cluster of two
hosts lose one disk.

We first used etcd's own remedy for this, `--force-new-cluster` (ffa0c7d), and our test of it passed for half an hour before it
lost an acknowledged key. As far as we can tell, that flag cuts the log at the commit index *on disk*, which trails the
real one, and the new member is then filled from the shortened log. The test now crashes straight after the write, and reads
from every member.

## With no quorum to ask

After a power cut there is nobody to commit that entry. The hosts compare where their Raft logs end, and only a majority that includes the furthest starts; Raft then elects that
member, or one with the same log. `test_quorum.py` tries every order of three logs, and `test_etcd_members.py` stages the
case above on real members.

**A wrong guess.** We first compared the marks, which trail their disks by up to half a second, and thought that only an image
younger than that could pass for current. But after an idle spell all three marks are equal. In 2 of 24 staged runs the one good
holder was killed before it had noted the write, all three started together, and the other two outvoted it (seed 437 lost a
batch). No note can be exact, so `etcd/log.py` reads the last term and index from etcd's own write-ahead files.
The same fault was then staged 64 times, and lost nothing.

**A wrong trade.** At first, if a voter did not answer within 5 s, the other two went on without it, so that a power cut
and one dead machine would not need a person. We knew that this could lose a write, and judged that it took too many
faults at once. It takes one bad disk and two ordinary restarts: the fault tests staged it (seed 303), and lost an
acknowledged batch. Two returning members cannot tell that case from a harmless one. Nor can one that never stopped,
since it may have been cut off. So now, without the third, only disks that a live supervisor has watched since they last served
may form a majority. Otherwise they wait until the third host answers, even with an empty disk, or until an operator
vouches for them.

**The marks again.** The others wait for a disk on which etcd will not start, if its mark is later than theirs. But each
host takes its notes at its own moments, so a corrupt member could seem further than a healthy one with the same log, and
the cluster never started. A later mark is now ignored if the two logs end at the very same entry. With one mark set back by
hand, 4 of 4 cold starts hung before, and none of 16 after. We do not accept a broken log that ends *earlier*, since the
damage may have cut it short. So if the power fails with an entry on its way between the two, and their marks differ as
well, they still wait until an operator vouches for the good disks.

**What is left.** Two bad disks out of three can lose a write. And we now depend on the framing of etcd's log, tested on 3.4 alone.
