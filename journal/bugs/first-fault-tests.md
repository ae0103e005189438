# Bugs that the fault tests found

Seeds are those of `tests/faults` at the commit named; the schedule that a seed draws has changed since.

| Bug | Found by | Cause | The test that holds it |
|---|---|---|---|
| **etcd never had a quorum again**, though only one disk was lost. | The promise check: seed 5 at a commit since rebased, and seed 67 at 1fcdccb, 2 runs of about 140. | Every member that restarted threw its disk away and joined anew. Until it had caught up there were two voters, and one of them then lost its disk. | `test_a_member_keeps_its_seat_unless_its_disk_is_old_or_empty` |
| **An acknowledged batch was lost.** | The promise check's `amnesia` fault: seeds 303, 337 and 369 at 6319669, 3 runs of 96. | After 5 s without the third host, a member with an old disk and one that had merely lagged formed a majority, and erased the write. | `test_an_old_disk_and_a_lagging_one_cannot_outvote_the_newest`, and `amnesia` |
| **The last acknowledged write could be lost** when a second etcd disk went during a rejoin. | The test of the first bug's fix. | That fix used etcd's `--force-new-cluster`, which seems to cut the log at the commit index on disk. | `test_two_hosts_keep_their_very_last_write_when_one_disk_is_lost` |
| **An acknowledged batch was lost again, and etcd's members then disagreed for good**: commits came and went with the member that answered. In another run there was never a quorum again, probably for the same reason. | `amnesia`: seeds 437 and 415 at 502ebac, 2 of the 24 runs that had it, after the first fix had passed the three seeds above. | After a full stop, members were ranked by a note that trails the log by half a second. The witness was killed just after the write, so all three looked alike, and the two that lacked it elected each other. They are now ranked by the end of the log itself (de6e43b). | `test_an_old_disk_and_a_lagging_one_cannot_outvote_the_newest`, made stricter, and `amnesia` |
| **One corrupt etcd disk could hold up a cold start for good.** Nothing was lost. | `test_a_corrupt_member_does_not_hold_up_a_cold_start`, once, on a loaded machine. | The corrupt member had noted a later revision than a healthy one with the same log, and so passed for the furthest disk. | `test_two_wait_for_a_disk_that_will_not_start_unless_one_has_the_same_log`, in `test_cold_start.py` |

The tests are in `tests/cluster/etcd/test_etcd_members.py`, and [etcd-disks.md](../designs/etcd-disks.md) has the whole story.

## Found by reading

Each was first shown by its test. None gave a wrong answer.

| Bug | Cause | The test that holds it |
|---|---|---|
| **A very large job could never commit, nor fail**, on an etcd with the default request limit (`--etcd`). With 5,000 regions, 2,400 shards and scores, a synthetic commit is 1.2 MB of manifest and 0.8 MB of report. | Beyond 2 MiB it is gRPC that refuses, with a code that was taken for "no answer", so the coordinator would take the job up again for ever. That is now a refusal, and the timeline gives up spans until the commit fits. | `test_a_request_that_is_too_large_is_refused_for_good`, `test_the_largest_job_commits_within_either_limit_and_loses_only_spans` |
| **A drained node was given second copies of results**, so switching it off just after a commit left them on one host until repair. | The schedule kept tasks from it, but not files. The test looked only after repair had moved them. | `test_a_drained_node_holds_nothing_and_is_given_nothing` |
| **A dead folder could be opened again**, while a slow collector was about to delete it. | `submit` sent an unanswered transaction again. If the first had landed, and another client had deleted the job meanwhile, the second made a new job in the same folder. Each try now has a folder of its own. | `test_a_submission_that_is_sent_again_does_not_reopen_a_dead_folder` |

Looked for and not found: a file of any kind that differs between the AVX-512, AVX2 and portable kernels, and a
cluster's plan that changes an answer (`crates/rounds/tests/protocol`).

## In the scheduler

These cost time, never an answer. [scheduling.md](../designs/scheduling.md) and [recovery.md](../designs/recovery.md) have the figures. The
tests are in `crates/scheduler/tests/simulation`.

| Bug | Found by | Cause | The test that holds it |
|---|---|---|---|
| A node that no other could reach held a job in round 0 for 33 s. | The simulation. | Each complaint expired before a second host could repeat it. | `a_slow_unhealthy_or_half_connected_node_is_worked_around` |
| A node slowed from round two on made the job 1.5 times as long. | The simulation. | Tasks stayed pinned to its state, however long their queue. | The same. |
| One frozen node caused three nodes' regions to be redone. | Freezing a real node in round three. | Nodes that had waited for it were taken for slow. | `nodes_that_waited_for_a_silent_peer_are_not_taken_for_slow` |
| Healthy workers and coordinators were restarted. | The benchmark, 2 runs of 6. | Most likely a stall of etcd's disk that outlasted the lease. | None: it was checked by hand, with `strace`. |

## Found by the last promise check

| Bug | Found by | Cause | The test that holds it |
|---|---|---|---|
| A host that came back within seconds had no workers for two minutes. No data or job was lost. | Seed 33, at `7b7d40d`, in 1 run of 117. | Its new actors never started, most likely because Ray sent them to the host's dead raylet. The placer waited 120 s before it tried again; it now waits 30 s, and longer each time. | The `recovers` rule of the promise check. The race itself cannot be staged. |

## Found by tests aimed at one weakness

| Bug | Cause | The test that holds it |
|---|---|---|
| **A job committed with one copy of a file, or none.** | Nothing checked that its holders were still the same: [confirmed-holders.md](../designs/confirmed-holders.md). | `tests/cluster/storage/test_holders.py`, and the promise check's replaced disks |
| **New tokens revoked nothing**, and 64 idle sockets locked readers out. | [credentials.md](../designs/credentials.md) | `tests/cluster/host/test_security.py` |
| One unknown field in a record crashed `status` and stalled jobs. | Records were passed whole to their constructors. | `tests/cluster/catalog/test_upgrade.py` |
| The nightly script kept for ever the batch and the job that a failed night should have removed. | It named one date, where it now lists them. | `tests/cluster/night/test_nightly.py`, which runs the script from the document |
| A job submitted during the drop of its dataset's last batch failed for good. | It pinned an empty dataset. The submission now compares the dataset's key. | `test_a_submission_that_loses_a_race_with_the_last_drop_leaves_its_id_free` |
| **One lost disk could destroy the catalog** of five hosts. | Members moved by themselves, and empty hosts founded etcd again: [etcd-members.md](../designs/etcd-members.md). The promise check had too few hosts. | `test_former_members_and_an_empty_disk_wait_for_the_real_catalog`, and `exodus` |
| **A restore of etcd deleted newer batches and results**, and left running hosts without workers. | [backup.md](../designs/backup.md). The promise check never set more than one disk back. | `tests/cluster/restore/test_backup.py`, and `restore` |
| `status` looked well while etcd refused every write. | It did not ask for etcd's alarms. | `test_status_shows_the_quota_alarm_until_it_is_lifted` |
