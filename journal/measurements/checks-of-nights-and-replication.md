# Checks of the fixes for stopped nights and replication

These follow [the checks of losses and wrong answers](checks-of-losses-and-answers.md). [The known issues](../../docs/known-issues.md) list what is open.

## The checks

Each was made by a model that had not written the code, on real processes. None found a wrong list from the search.

| Of | Found | What held |
|---|---|---|
| `89e63c9e`: the core, against about 40 promises | Kept columns on one host at a commit, twice over; a full host that failed a job | 58 faults and restores, and 72 jobs. |
| `89e63c9e`: clients and connectors | An ignored argument of `Index`; a refused CSV | 5,130 tables of CSV, and 18 jobs on Ray under faults. |
| `89e63c9e`: the operator's tools | 5 losses, 4 of them in racks; 2 wrong answers | An upgrade with five partitions kept 22 batches. |
| The fixes to racks, hangs and bad peers | 6 outages and refusals, 5 of them made by the fixes | 44 jobs under kills, pauses, compaction and hangs. |
| The sphere's bound, repeats and kept columns | 3 wrong lists of cards, 4 refusals and delays | The proof. 897 jobs equalled brute force. |
| Finished work, values in parts, and upgrades | 2 ways to lose finished work | 67 jobs under faults. |
| The catalog, the nightly script and addresses | An unlisted fraud, a node that stayed down, 2 others | 254 concurrent ingests. |
| The search's cliffs and the forecast | A forecast that misses rare far rows | 793 jobs equalled brute force on sampled rows. |

Those that are still open are the two ways to lose finished work, a dead name server, that forecast, the pin of an adopted result, and an uncovered row that leaves a day's count of repeats unchanged.
The last small fixes, to leases, to the nightly script's notes and to the coordinator's election, have had no independent check.

**What this teaches.** The record of racks stopped losing data once it stopped guessing, and became a function of the files in use. The nightly script's late lists are going the way that the racks went: three rules in turn, each broken by the next check.
They need a question that the result itself can answer: which rows did no earlier job search? Seven models and a full run of the tests on one machine took its load past 600, and failures at that load meant nothing.

## What the fixes cost

`bench/main_job.py --points 30e6 --nodes 30 --racks 6 --kill` ran on an idle machine of 32 cores, three times for each commit in turn. Each run has three jobs, and destroys a rack in each.

| Run | `91b70f1`, seconds | `2432b89a`, seconds |
|---|---|---|
| 1 | 18.0, 16.0, 15.1 | 27.7, 16.4, 15.4 |
| 2 | 14.3, 14.0, 13.2 | 23.8, 17.4, 16.0 |
| 3 | 13.9, 14.5, 14.1 | None |

All 15 jobs had 169 regions and the digest `0f6b66f8`, passed `verify`, and had a replication of 0.80 to 0.96. In the last run the first job committed and was verified, but the script stopped because the job had missed no node.
So later jobs take about 13% longer, and the first about 10 s longer, with no more CPU time. **The cause was not found.** Our guess is that syncing scratch also flushes the input that the script has just written, and holds etcd up.
Progress would then be reported late, which would explain the late kill in the last run too.

## The scripts of the known bugs

All 147 scripts for losses, wrong answers, hangs, replication and other promises passed on `8b312aa9`, once each, without their controls. Some prove less than that suggests:

- Two late losses pass or fail by which regions are lost.
- Two of the three jobs with codes for missing values passed, in an earlier run, by taking one region.
- Those for a stock etcd's history and for `add-host` in an upgrade accept a sentence in the manual. A copy of the first without that ran 70 nights.

## Older tests that changed

Independent readers called these less strict. [A later entry](do-the-tests-bite.md#older-tests) says which have been restored.

- `notice_halves_the_cost_of_a_tenth_of_the_hosts_where_helpers_can_do_least` had lost its limit, and the recorded full load's rebuild its bound of two fifths. Both were met only by passing the limit. They are back as they were, and expected to fail.
- The test of a cut link left the scouts' bytes out. It has its old bound again, on all bytes, beside the tighter one.
- A test of disks in the planner had a limit of 3, since fixed regions now warn. It also has its old limit again, under which it allows only that warning.
- Four stories of orphans erase the nodes' notes of a drop, one test of remakes keeps no columns, and the test of an adopted result no longer exports.
- The short pause and the lost rack are tested only in the simulation and the planner.
- The model of random nights copies the script's rule for late lists, so it cannot find that rule wrong.

Many new tests were not run against the code before their fix.

## Leads that nobody followed

### Seen once

- On Ray, with 8,000 points and overloaded cores, one broken link gave 5.23, and a drain with a kill 4.57. Two workers with a broken link failed their job beside an idle node.
- Twenty far float64 queries among 400,000 points cost seven times their brute force. With k = 2,000 and five regions, a forecast of 211 ended at 653.
- After a client of `91b70f1` had adopted a batch, the same rows in another order were admitted, and the next job failed.
- After a host's address changed, hosts with the old file evicted its node.
- In an upgrade, one `--afresh` said that its job was deleted, which nobody had done. One remake changed `layout` on an unchanged cluster.
- After an uneven power cut, a report named two lost copies of shards, though the job was right.

### From reading

- An ingest reads every batch's record if its rows have no ids, or while the dataset has a batch of an earlier release. Each share of an export goes through all kept columns. One coordinator rewrites every shard that has a repeat.
- Kept copies are confirmed at the commit, and not read back.
- `Topology.merged` keeps a backup's copysets, so a restore may half undo a split. Failed moves of a rebalance are not repeated. A returning host's file brings back racks that were given up.
- If `etcd replace` is killed after its write and another member dies, every `replace` may be refused. Two members with new addresses at once were not tried.
- A worker that misses the end of a job, between two coordinators, keeps its hung tasks. `ray.init`, and a worker's call to its keeper, have no deadline.
- `_tell_files` tries once, `has_given_way` is never reset, and any absent node holds back all work that is to be done again.
- Some failures of a job skip the check for a damaged member of etcd. The remedies for etcd's alarms name `kestrel etcd ctl`, which refuses your own etcd.
- After `--afresh --detach` has failed, a plain `run` exits with 0 and says nothing of it. A failed `ID@again` that is no longer needed stays, with its pin and its alert.
- Where four regions have no room for a lost host, the planner falls to one. The full load was not planned again with the new forecast, nor were 1,000 regions on `ledger`.
- `bench/ingest_crowd.py` sets etcd's election timeout through a variable that is no longer passed on.
