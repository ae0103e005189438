# Members that were only cut off went on with the old catalog

**How it showed.** Three of seven hosts were paused, and named in a restore's `--without`. They woke while the others were out of reach, and
committed other rows under an id for a client that had never seen the restore.

**Cause.** They had a quorum, and nothing could tell them of the restore.

**Fix.** A restored catalog needs two control hosts. So nothing is acknowledged or committed while two of those are silent and most hosts
are absent too. Hosts that are drained, or that this catalog's own restore went ahead without, are not counted. A commit waits for
`stall_seconds`, and then the job fails.

This mends the case in part. Old members that keep half of the hosts or more see just what they would if two spare control hosts had died,
and to stop then would let two dead machines halt a cluster of any size. They also take the absent for present until their leases end.
Whatever they acknowledge becomes an orphan once the two sides meet.

**Test.** `tests/cluster/test_replaced_catalog.py`: `test_old_members_that_were_cut_off_from_most_hosts_acknowledge_nothing`.
`test_old_members_that_were_cut_off_with_most_hosts_acknowledge_nothing` shows what is left, and is expected to fail.

**Cost.** A cluster that has lost most of its hosts, two of the first five among them, takes no batch and commits no job until they return
or are drained.
