# A coordinator behind a wrong MTU kept its seat

**Found by** an independent check of every promise.

**How it showed.** The link into the coordinator's host dropped packets of over 1,400 bytes. A job stayed `queued` for 200 s, and `status` showed every node up.

**Cause.** Leases and pings fit in small packets, so every test of life passed while no work could.

**Fix.** Every ping is padded to 1,600 bytes, with blanks, which a store of any release takes as JSON. Such a host is then simply one that does not answer, to the standbys and to the coordinator alike. On six hosts, with the fault on the way into or out of the coordinator's, the head's or a plain host, a job that began 10 s later committed within 14 s.

The same staging showed a second fault: on the way out of etcd's leader, it stopped every command for as long as it lasted. Heartbeats passed, so nobody stood for election, and entries did not.
A host now stops its member once that has led for 20 s without applying an entry, though asked to. That is no more than a crash, which the protocol survives. The job then committed after 40 s.

**What did not work.** To pad only the standby's ping of the coordinator was dropped on paper: a standby with that fault would have unseated healthy ones. etcd's own transfer of leadership needs a follower that has caught up, and none can. The first test also demanded that the first command succeed, and failed half the time: if the faulty host leads etcd, a command may exit with 7 until it is replaced. The test now tries again on that exit alone, as the nightly script does.

**A third fault.** The coordinator's test went on failing now and then, and we first suspected the clients' rarer checks of a slow etcd. Those do not apply to so small a cluster.
With the roles staged, it failed 6 times of 6 when that host also led etcd, and neither of 2 times when it followed. A leader that *receives* no full packets goes on committing small writes, so the rule above never fired.
A job's record jammed one follower's stream to it for 5 s at a time, while the other follower kept the quorum. Only if both were jammed together came an election, by luck.

The leader's host now asks the other control hosts for their reports once more, padded to 1,600 bytes each way. It stops its member if for 20 s none of those that answer the small request answers the full one.
The member then stays away until the others have a leader, or for 10 s, since it could otherwise win again. A host of an earlier release answers without padding, which counts as success.

| Dropped on paper | Why |
|---|---|
| Pad each member's periodic write | It only makes the lucky election likelier. |
| Have the leader write a full record through a follower | An overloaded etcd fails that too, and would lose its leader just when an election costs most. |

We then staged 36 cases once each, eight at a time on four cores: the coordinator's, the head's or a plain host; leading or following; losing packets in, out or both ways; asked first by the command or not. The job committed in all:

| The faulty host | In, or both ways | Out |
|---|---|---|
| Follows | 2 to 8 s | 15 to 23 s; as the head's, 46 to 53 s |
| Leads | 24 to 31 s | 36 to 50 s; as the head's, 80 s |

**Test.** `test_a_coordinator_whose_link_drops_full_packets_gives_way`, and those of a leader of etcd beside it in `test_half_connected.py`.

**Cost.** A coordinator sends at most 1,500 pings a second, which now make 2.4 MB. A link that passes 1,600 bytes, but not a larger MTU, still goes unseen.
