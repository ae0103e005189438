# A takeover while two hosts were away rebuilt the regions of sound hosts

**Found by** a developer who measured [two late losses among six hosts](../measurements/limit-under-faults.md#two-late-losses-among-six-hosts).

**How it showed.** Two of six hosts were lost in a job's last round, and the first was restarted at once. If the coordinator stayed, a job of 1.38 ended at 1.87. If the second host was the coordinator's, it stood still for 20 s and ended at 2.68 to 2.70.

**Cause.** The new coordinator read the receipts less than a second before the first host was back, and never read that host's. We traced every event of one run:

1. The receipts of `plan` and of some other tasks of the lost hosts, among them a `merge`, had both copies on those two.
2. An idle task leaves no receipt. It is known to be idle only once all that could have written to it have run. So without that `merge`, idle `resolve` tasks seemed yet to run.
3. Their input, `told`, had been deleted as spent, with all the state before it. To make it again, three sound regions ran from `home` to `answer`, though their results were already stored. Every shard was routed again too, for the check of ids, whose files had also been deleted.
4. The plan had to be made again, and the returning host's files were listed before it was known. They matched nothing, so its region was rebuilt too.

**Fix.** If the job has no room to start again, and the nodes that did not list their files may hold both copies of a receipt, the coordinator waits until that is no longer so, or until none has returned for 20 s. It then asks every node again (`wait_for_receipts` in `cluster/jobs/staffing.py`).
The schedule hears only the second answers, so it is that of a coordinator that came later, and no rule about which files may be used has changed.
The case now ends at 1.87 with a takeover. One run in which the coordinator's host was the second to go, and the first came back after 8 s, ended at 1.83.

**What we did not build.**

- To accept receipts whose upstream receipts are missing. The schedule already does, and the cost came from idle tasks.
- To end the turn when a host returns with unread receipts. That needs no wait, but work is redone meanwhile, and hosts that return one by one would each end a turn.

**Tests.** `test_a_takeover_while_two_hosts_are_away_goes_on_only_once_one_is_back` in `tests/cluster/jobs/test_limit_under_faults.py` kills real nodes. The test before it holds the rule of whom to wait for. The whole case depends on a node starting within 20 s, so no test holds its replication.
An independent check had a resumed job wait 20 s for two hosts that were retired before it began. We first left out all drained nodes. But one that was drained while the job was stopped may hold receipts: the next check paused its partner as the job resumed, and four runs ended at 1.94 to 2.53. The real cause was that a resumption forgot which nodes the job never had. It now keeps that list, which includes the nodes that have been drained since before its start, and the rule about drained nodes is gone (`test_a_job_that_resumes_does_not_wait_for_nodes_that_were_retired_before_it` and `test_a_job_that_resumes_waits_for_receipts_that_it_shares_with_a_node_drained_since`). So a resumed job also reports the hosts that went while it was stopped as lost. Our first test failed in one run of three. It demanded a wait although both stores were back before they were asked, when none is needed.

**Cost.** If two hosts of one copyset are lost for good, and not in one named rack, each later takeover or resumption of a job without room waits 20 s. One host, one named rack, or hosts of different copysets cause no wait and no further call.

**What is left.** If both hosts stay away for longer, all of the above still happens. An idle task could be kept from asking for its inputs while the history says that its stage was once complete. We did not try that.
A receipt whose second copy went outside its copyset, since no host there could take it, is not waited for.
