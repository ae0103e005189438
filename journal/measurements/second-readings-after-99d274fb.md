# Second readings of the fixes after `99d274fb`

The fixes changed several rules, and so their tests. Two models that had not written them tried to make the real programs lose data or answer wrongly, and judged each changed test from its diff.
**Both were models that had not written that code.** They mended their own finds, so their verdicts do not cover those mends.

## Finds

Each had a script, with a control that left the trigger out.

| Find | Kind | Mended in |
|---|---|---|
| After a restore on drained spares, members that came back cut off from those started the old catalog, and both acknowledged. The write-off was true. Shown twice on `93060cf5`. | Wrong answer | `91780dbe` |
| `drain` passed a node to which a host with notice had just handed an orphan's last copy. Shown twice on `93060cf5`, with maintenance at the pace of 400 nodes. | Loss | `9b27fe2e`. A reader found that it took a timeout for an empty disk, and `drain` now waits for an answer. |
| A feed of yesterday's rows made a good night, with a nearly empty list. | Wrong answer | `ffb4a46e` |
| In a list of cards, a second header with a digit was a row. New since `99d274fb`. | Wrong answer | `25859b80` |
| `12-45` was not seen as a near miss of `12-0045`. | Wrong answer | `25859b80` |
| `10.11.1.1` was refused as a near miss of `10.1.11.1`. New. | False refusal | `25859b80` |
| Some Unix times in a CSV were still rounded. | Wrong answer | `e816dafa` |
| Float32 that was written in nine digits was refused. New. | False refusal | `e816dafa` |
| An orphan without ids that was adopted by name doubled every row. New. | Wrong answer | `469357e7`, for exact repeats only |

What they saw and left is in [the known issues](../../docs/known-issues.md).

## Runs that found nothing

| Run | Result |
|---|---|
| Notice to both holders beside one more fault: 10 rounds, 3 with orphans | No file was lost. A receiver with a stuck disk cost half of the 25 s. Hosts whose own disks were frozen handed over, but had not exited after 40 s; the cause is unknown. |
| The fault check, seeds 7101 (racks) and 7102 (racks, three copies, overlapping faults) | 24 faults and 63 jobs, with no promise broken. |
| The fault check, seeds 735 and 738 | Passed. |
| Seeds 71530 and 71535, beside about ten clusters on four cores | Both **failed** `recovers` at start-up, before any fault or batch. They were not run again. |
| The nightly script's tests, two to six times each, short of the ten intended | Passed, except that the random nights twice **ran into pytest's limit** of 900 s under that load, with no step against the model. At half the load they took 632 and 658 s, and the test of a missed day 604 and 829 s. |

## Verdicts on changed tests

### Weaker

| Test | Verdict | Since |
|---|---|---|
| `test_restore_model.py` | Its operator no longer made a restore that the command allowed, and the planted bug about retired hosts was gone. That hid the first find. | It follows the command's rule, and has a planted bug again. With a spoiled disk it still assumes two hosts that are not retired. |
| `test_second_copies.py` | Two deleted tests covered an adoption by name, and their successor only `--all`. That hid the last find. | Exact repeats are tested. Partial ones are open. |
| `assert_no_task_is_repeated` in `test_notice.py` | It could skip, and excused cancelled repeats. | `6ebd4f90` restored the check of `99d274fb`. |

### Slightly narrower

| Test | Verdict |
|---|---|
| `test_a_host_stays_retired_through_a_restore` | It calls `RetiredHosts.update` itself, so it shows the rule, but mostly not that the supervisors apply it. |
| `test_ray_notice.py` | Tasks that were done twice before any drain are excused. Every repeat that a drain can cause still fails. The test has since been changed to allow none. |
| The only member's test in `test_last_copies.py` | It no longer waits to see the node waiting, so it may miss an early exit. The test of a notice that runs out covers that. |
| `test_the_same_rows_are_not_added_once_with_their_key_and_once_without` | It takes exit 3 or 4. Both refuse. |

### As strict, or stricter

| Tests | Why |
|---|---|
| `test_exclusions.py`, `test_questions.py`, `test_comparisons.py` | Each case that is no longer accepted is asserted to be refused, or follows the rule of whole days. |
| `test_nightly.py`, `test_random_nights.py` | The seeds are the same, no list may change, and late lists are compared in full. |
| `test_staging.py` | It checks the order of the syncs and the rename, without `--fsync` too. |
| Deletions in `test_input.py`, `test_admission.py`, `test_changing_ingest.py`, `test_as_it_was.py` and `test_many_repeats.py` | That input is now refused, which `test_every_way_in.py` and `test_identity.py` assert. |
| `test_order_of_orphans.py`, `test_stored_clusters.py`, `test_features.py` | Old orphans must be named, and the final orders are still asserted. |
| The successors of `test_cut_off_members.py` and `test_exclusion_model.py`; `test_replaced_catalog.py`, `test_grown_cluster.py` | They demand exit 7, the exact command and an unchanged generation. The old promise, that members which were falsely left out stop by themselves, [was given up](../designs/write-offs.md). |
| `test_racks.py`, and the fault check's lost rack | They no longer give any write-off. |
| The stop of all hosts in `test_notice.py` and `test_security.py` | They send SIGINT, as the new rule says. |
| `test_silent_holders.py`, `test_orphan_copies.py`, `test_maintenance.py` | Repair is held back, so that the thing under test must still do the work. |
| `test_moving_members.py`, `test_empty_markers.py`, `test_spent_batches.py`, the scheduler's tests | Additions, and moved fixtures. |
| `trusted-leaver.patch` | It plants the same bug. Every planted patch applies, but the fault check was not run with them. |

## A reading of the mends

A third model, which had not written them either, read the diffs of the first two's mends and of `df030afa` and `23fd5244`, and ran nothing.
It found one fault in them: the check of `9b27fe2e` took a node that did not answer for one without orphans.

## Not covered

- The tests that switch off verdicts on speed (`6e7d06d4`).
- The later changes that take matrices without ids again (`a10d0195`, `55cd3118`).
- No test holds the hand-over's condition that its receivers are undrained.
