# A coordinator behind a wrong MTU kept its seat

**Found by** an independent check of every promise.

**How it showed.** The link into the coordinator's host dropped packets of over 1,400 bytes. A job stayed `queued` for 200 s, and `status` showed every node up.

**Cause.** Leases and pings fit in small packets, so every test of life passed while no work could.

**Fix.** Every ping is padded to 1,600 bytes, with blanks, which a store of any release takes as JSON. Such a host is then simply one that does not answer, to the standbys and to the coordinator alike. On six hosts, with the fault on the way into or out of the coordinator's, the head's or a plain host, a job that began 10 s later committed within 14 s.

The same staging showed a second fault: on the way out of etcd's leader, it stopped every command for as long as it lasted. Heartbeats passed, so nobody stood for election, and entries did not.
A host now stops its member once that has led for 20 s without applying an entry, though asked to. That is no more than a crash, which the protocol survives. The job then committed after 40 s.

**What did not work.** To pad only the standby's ping of the coordinator was dropped on paper: a standby with that fault would have unseated healthy ones. etcd's own transfer of leadership needs a follower that has caught up, and none can. The first test also demanded that the first command succeed, and failed half the time: if the faulty host leads etcd, a command may exit with 7 until it is replaced. The test now tries again on that exit alone, as the nightly script does.

**Test.** `test_a_coordinator_whose_link_drops_full_packets_gives_way` and `test_a_leader_of_etcd_whose_link_drops_full_packets_gives_way`.

**Cost.** A coordinator sends at most 1,500 pings a second, which now make 2.4 MB. A link that passes 1,600 bytes, but not a larger MTU, still goes unseen.
