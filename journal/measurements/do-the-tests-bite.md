# Do the tests bite?

**The question.** The fault check had missed two planted bugs once each, and had not been run on those in Rust. Five trials had failed or not been staged, and some older tests had been made less strict.
A reader that had written none of those changes, a model like their authors, went through them. Runs were on the code of `01c6a606`, on seven cores that up to five clusters shared.

## Planted bugs

**Each of the eighteen was caught, but two only after the check was mended again.** `make planted-bugs` gives each four seeds. Here most had only the first, for lack of time, so these runs give no rate of misses.

| Planted bug | Caught as | In runs |
|---|---|---|
| `dropped-support` | `exact` | 4 of 4 |
| `dropped-answer`, `shallow-support`, `unresolved-ties`, `ignored-request`, `trusted-relay` | `exact` | 1 of 1 each. Two more of `dropped-answer` were stopped for time |
| `unchecked-collisions` | `distinct ids` | **0 of 1**, and 1 of 1 with the same seed once mended |
| `early-acknowledgement` | `durable` | 3 of 3, with seed 32, which had missed it |
| `unchecked-ingest-holders` | `durable` | 1 of 1, with seed 2,000,000,006, which had missed it |
| `unawaited-copy`, `unchecked-commit-holders` | `durable` | 1 of 1 each |
| `early-result`; `no-lease-check`; `founded-again` | `atomic`; `fenced`; `recovers` | 1 of 1 each |
| New: `trusted-silence`, a hand-over that ends on "unknown" | `durable` | **0 of 1**, and 1 of 1 with the same seed once mended |
| New: `trusted-leaver`, one that counts a holder with notice | `recovers` | 1 of 1 |
| New: `deleted-first`, an `--afresh` that deletes before it submits | `durable` | 1 of 1 |
| New: `reordered-adoption` | `same answer` | 2 of 2, the second on the code of `4a15fd2d` |

What was wrong with the check:

- **It saw a lone copy only by destroying it.** After flipped bits only one host may lose its disk. It now also counts the copies of each batch that is acknowledged in an ambush or after disks were replaced,
  and ingests until a held batch lies on the host that it may strike. We did not find why `unawaited-copy` had been missed. The ambush could destroy the disk of another client's unfinished upload, which the count makes harmless.
- **The cluster's early check of ids hid `unchecked-collisions`.** It finds the repeat before the fingerprints are compared. `knn` now gets the same files.
- **No seed ran `--afresh`, or a job whose rows depend on the order of adopted batches.** Seeds from ten billion on do. Lower seeds draw the faults that they drew.
- **Our first trial of `trusted-silence` killed the partner.** The leaver copied its files all the same, probably since a killed node stops being a member at once. The partner is now only cut off from the leaver.

Without a planted bug, seeds 1, 4, 1,000,000,001, 2,000,000,116 and 10,000,000,000 passed the final check. Seeds 2,000,000,006, 10,000,000,000 and 10,000,000,001 passed its first draft.

## The trials of racks, notice and uneven machines

These are the five of [an earlier entry](lost-racks-and-hosts.md#smaller-trials-on-four-shared-cores). Each figure is one run.

| Trial | How it was changed | Outcome | The test in its place |
|---|---|---|---|
| A rack of 4 hosts in 40 is lost, at 3M points | The racks are named. No rack is unlucky then, so its three jobs with a loss became one | Passed, at a replication of 1.71. After another rack's disks went, the result was exported and a new job ran | `test_racks.py` had no bound on replication. `test_room_for_one_fault.py` now has |
| Hosts among 40 are killed, given notice or drained | Not at all | Passed. Notice and a drain redid under 0.2% of the CPU time, and four losses ended at 1.92 and 1.91 | The simulation's `notice.rs` now has both bounds |
| A small job comes during the night's | It has `--priority high` | Passed, in 2.4 s, where it takes 2.2 alone. At equal priority it still waits, as documented | Unchanged |
| Two hosts run at half speed | Two of seven, for want of an eighth core | Passed, at 0.91 to 0.95 of the ideal, but a build shared the cores, so that shows little | A new test in the simulation has the trial's 1.2. It gives **1.37**, and is expected to fail |
| A job has 2,000 regions | 200,000 points, since 3M would not fit our scratch space | **No verdict.** It had not ended after 270 s, with a forecast replication of 139 | Unchanged. The planner's test wants points in all of 1,600 regions, where the trial wants work in half |

## Older tests

| Change | Verdict |
|---|---|
| Four stories of orphans erase the nodes' notes of a drop | Less strict. Three new stories keep the notes, do as the refusal advises, and demand the same rows. The four stay, for true second copies |
| A test of remakes keeps no columns | Rightly so: with them, the remake now succeeds, which has its own test. A new one demands the refusal where only the kept columns are left |
| The adopted result was not exported | Less strict. It has its scores, its export and the cluster's `verify` again, and the rows are compared |
| The short pause and the lost rack ran only in the simulation | `test_room_for_one_fault.py` has both on real clusters. At `91b70f1` they fail, with 2.35 for a limit of 2, and 1.84 for 1.8. Now they give 1.54 and 1.59 |
| The test of a cut link leaves out the scouts' bytes | Less strict. It now has its former bound too, on all bytes |
| `notice.rs` | The test that notice halves the cost lost its limit, which is less strict. With the limit, notice left 0.501 of the cost, and that test is back, expected to fail. The new bound on replication is stricter |
| `light.rs`, `racks.rs`, `world.rs` | As strict or stricter, but for that cut link. An exemption for scouts is gone, a test is added, and the world tells the schedule of a returning node's files |
| `test_supervision.py` | As strict. It passes over only threads that have ended |
| `test_failing_disks.py` | As strict. It repeats the blow until the disk is dead, and asserts the same |
| `find_files` in place of `Path.glob` | As strict. The patterns are the same, and hidden files are still found |
| `early-result.patch` | The same bug, and it is caught |
| `test_resume.py` fails its job at `plan` | As strict. By reading, the test had a second cause of failure: a retry was compared with the last progress that was published, which can be stale |
| The model of random nights no longer copies the script's rule | Stricter on which rows must be listed. It allows a late list, of exactly the right cards, after a mend that adds no row |
| Expected failures for `1.10` after `1.1`, a mirrored input without a digest, and an empty last row | These were removed or now assert what Kestrel does. The behaviours were not mended |
| Expected failures for rows without ids, a rack of two, and a restore by an old file | They now pass, and assert as much or more. The rack's test first waits for the members' pledges, so it does not cover a loss before those |
| The simulation's check of memory, the planner's test of disks, and the rebuild in two fifths of the time | Restored. The planner's allows exactly one warning, on replication, and the rebuild's is expected to fail |
| The next search at hand, and the time of the replay with four losses | Their bounds are unchanged, but they passed at `91b70f1` and are now expected to fail. Both are aims for speed |

## A second reading

Another model, which had written none of the changes, read every line that the tests of faults, resuming and Ray had lost or changed since `91b70f1`, up to `99d274fb`. It also read the later edits that the last rows name.
**One test had become weaker without need, and is mended.** Four aims for speed are expected to fail where they once passed, since the limits on replication and memory now come first.

| Files | Verdict |
|---|---|
| Simulation: `faults.rs`, `machines.rs`, `main.rs`, `racks.rs`, `setbacks.rs` | Only additions |
| `lifelike.rs`, `light.rs`, `limit.rs`, `scouts.rs`, `world.rs` | Stricter. Scouts' bytes always count, a cut link has a second bound, and two searches may not share the memory of one |
| `notice.rs`, `parts.rs`, `recorded.rs` | The same bounds, but four that passed are expected to fail. Three of those have a bound on the miss, there or in a test beside them. The next search at hand has none |
| `tests/faults`: `checker.py`, `client.py`, `nemesis.py`, `repeated_id.py`, `test_checker.py`, `test_seeds.py` | Stricter: two more rules, more ingests in an ambush, a job of `knn`, and one more seed |
| `__main__.py`, `adoption.py`, `cluster.py`, `interruptions.py`, `machines.py`, `operations.py`, `plant.py`, `run.py` | As strict. Older seeds draw the same cluster and faults. The new write-off after a lost rack cannot happen among their six hosts |
| Five planted patches | The same bugs, in code that has moved |
| `test_nightly.py` | **Weaker.** The night "whose ingest fails" had an empty feed, which no longer fails an ingest. It passed with the ingest moved before the expiry. It now has a damaged feed, and fails then |
| `test_random_nights.py`, `nights.py` | The allowance is narrow. A late list is optional only after a mend that changed the day's repeats and gave it no new row. It must have exactly the right cards and distances |
| `test_orphans.py` | As strict, taken together. `forget_drops` also gives both copies one ordinal, which no real history does, and so reaches the rule for true second copies. Three stories without that edit demand the refusal, and then the same rows |
| `test_as_it_was.py`: the expected failure for a forgotten deletion | Replaced by a narrower test, on real disks: no *holder* saw the deletion. The old one erased every node's note, which nothing could pass |
| The same: that for a slow clock of `91b70f1` | Removed, and not mended. The manual states the assumption |
| `test_second_copies.py`, `test_grown_cluster.py` | Each has a former expected failure, which asserts as much or more |
| `test_restore_model.py` | As strict. Without racks, a restore chooses the members that it did. The model has no racks, but its four proofs also passed once with hosts in three |
| `test_resume.py` | Stricter. Its last edit sets the published count back, and fails without the fix. A job that is cancelled at its commit must lose its label, and now keep its work |
| `test_remake.py`, `test_features.py`, `test_changing_ingest.py`, `test_feeds.py`, `test_stored_clusters.py` | They follow changed behaviour. Each demands a new refusal, or passes the new option and checks the same rows |
| `test_mixed_releases.py`, `test_large_cluster.py`, `test_etcd_client.py`, `test_supervision.py`, `test_failing_disks.py`, `test_changing_input.py` | As strict or stricter. The head's short lease has become its pulse, which is checked in its place |
| `test_head_loss.py`, both of notice, `test_setbacks.py`, `test_stand_ins.py`, `test_stealing.py`, `test_orphan_copies.py`, `test_racks.py`, `test_silent_holders.py`, `test_backup.py`, `test_empty_markers.py`, `test_holders.py`, `test_ray_resume.py`, `sandbox.py` | As strict: `find_files`, and additions |
| `test_damaged_records.py`, `test_one_damaged_member.py`, `test_commit_size.py`, `test_collection.py`, `test_cards.py`, `test_verify_faults.py`, `test_cut_off_members.py`, `test_replaced_catalog.py`, and the other changed tests of `tests/cluster` | As strict: moved imports, and additions |
| `test_ray_limits.py`, `test_commit.py`, `test_lakes.py`, `test_ray.py` | As strict. The impatient driver also has less patience with its keeper |
| `test_verify.py`, `protocol/clusters.rs` | Narrower, since [such scores are now refused](../bugs/scores-beyond-float32.md), which has its own test |
| Later: `test_half_alive.py`, `test_exclusion_model.py`, `test_changing_ingest.py`, `test_order_of_orphans.py`, `test_verify_float64.py` | As strict or stricter. The model joins the two conditions for a person's word just as the roll call does |
| Later: `test_half_connected.py` | Its new tests repeat a `run` that exits with 7 for etcd, as the manual advises. A failed job still fails them |

### Planted bugs, again

On `99d274fb`, on four cores of a busy machine, each bug got the second of its four seeds, and the first only after a miss. **The 14 that there was time for were caught, but one only by its second try.**
No run without a bug served as a control, so load may have helped the three that were caught as `recovers` or by a failed job.

| Planted bug | Caught as |
|---|---|
| `early-acknowledgement`, `unawaited-copy`, `unchecked-commit-holders`, `unchecked-ingest-holders`, `deleted-first` | `durable` |
| `no-lease-check`; `early-result`; `reordered-adoption`; `dropped-support`; `unchecked-collisions` | `fenced`; `atomic`; `same answer`; `exact`; `distinct ids` |
| `founded-again`, `trusted-leaver` | `recovers` |
| `trusted-relay` | `survives one fault` |
| `trusted-silence` | **Missed by seed 10,000,000,002,** and `durable` with 10,000,000,000. We did not find why. Repair may copy the files before the second disk is taken |
| `dropped-answer`, `shallow-support`, `unresolved-ties`, `ignored-request` | No run ended in time |

### Tests that had not been seen to fail

| What was undone | Outcome |
|---|---|
| The wait for hosts that a power cut took first | **Its test passed,** since that held only a helper function. A new one restarts real nodes. It fails then, and also if the wait ends before the node has its worker |
| The search for a batch by its last row, by its many distinct vectors, or both | Each fails a test of `test_admission.py`. The grown feed of 2,000 rows is found by either rule, and fails without both |
| Six changes to the rules of pledges | The models caught five. They missed one that stops three hosts from restoring, and now catch it |
| The roll call's use of pledges | The test of a rack of two that was only cut off fails, with a second catalog that acknowledges |

## The last changes

A third model, which had written none of them, read four tests.

| Test | Verdict |
|---|---|
| `test_nodes_that_are_drained_in_turn_cost_no_task` | By reading, as strict on drains. An attempt that a drain causes begins after the first `match`, and still fails it |
| `test_a_rack_of_two_that_was_only_cut_off_begins_no_catalog_beside_the_other_three` | As strict. It fails if the roll call passes over pledges |
| `test_a_pledge_is_void_once_its_host_has_written_without_it` | It fails if no pledge is ever void |
| `test_two_spares_that_share_a_rack_begin_no_catalog_beside_the_members` | **It passed though the roll call passed over pledges,** since its restore also waited for a person's word. It now lifts that wait, and fails then. `datasets` serves as well as an ingest, since it succeeds once the catalog has begun |
