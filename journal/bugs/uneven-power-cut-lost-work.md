# An uneven power cut threw finished work away

**Found by** an independent check of [the fix for power cuts](power-cut-lost-finished-work.md).

**How it showed.** Three of eight hosts lost power 6 s before the others, and a job of 1.36 ended at 2.30. We killed three of eight nodes first and started them 7 s after the rest, and got 2.24.

**Cause.** After a restart the coordinator waits for the disks that hold its work, since it reads receipts only once. It did not wait for hosts that the job had already recorded as lost.

**Fix.** It waits for those too (`may_hold_work` in `cluster/jobs/staffing.py`), until each answers and has its worker. The case now ends at 1.43, with nothing sent twice.

**What did not work.** Waiting only for their stores gave 1.43, 1.52, 2.01 and 2.07. In the third of those, regions' state was copied away from nodes that had only just returned.

**Test.** `test_after_a_power_cut_a_job_awaits_the_hosts_that_it_lost_first` in `tests/cluster/jobs/test_limit_under_faults.py` holds the rule. The test after it restarts real nodes, and demands that the job goes on only once the node that it lost first has its worker. The whole case depends on nodes starting within 20 s, so no test holds its replication. We ran it three times.

**Cost.** If the coordinator's node restarts after a host was lost for good, a job with no room to start again waits up to 20 s.

**What is left.** A host that boots later than that counts as lost. [No wait can avoid that](../measurements/limit-under-faults.md#waiting-for-a-host).
