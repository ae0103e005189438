# The first fixes of 0.6: what they cost, and which faults still show

All of this is of `3f6d5751`.

## The main job

10 million points of a new `ledger`, with scores and AVX2, on 30 hosts of one core that share an idle machine of 32 cores. One host is lost in round three.
Each commit ran three times, in turn. The machine's own host was busy at first, and both commits sped up as it eased.

| | 0.5 | `3f6d5751` |
|---|---|---|
| Calm, seconds | 35.2, 27.7, 26.3 | 27.0, 30.4, 22.1 |
| One host lost, seconds | 36.8, 34.0, 28.6 | 35.9, 33.3, 26.8 |
| One host lost, CPU µs a point | 46.2, 45.1, 44.0 | 45.2, 46.6, 43.3 |
| One host lost, replication | 1.73, 1.59, 1.60 | 1.60, 1.60, 1.59 |

All twelve jobs have the digest `faa6a50f`. No cost shows, but this noise would hide one of a tenth. The night was not timed, and nothing ran at full size.

## The scripts of losses, wrong answers and security holes

Of the 60 that testers wrote against 0.5, each run once, 53 pass.

| Script | Now |
|---|---|
| `model_refuses_no_feed_of_another_encoder` | It still shows: a feed does not name its encoder, so one of another model is taken under the old name. A version that asks only for the rest passes. |
| `two_catalogs_after_a_restore_on_hosts_that_forgot_their_retirement` | It uses a command that is gone. An adapted version passes. |
| `matrix_orphan_is_adopted_by_position` | It uses a command that is gone, and is not adapted. |
| `overlapping_first_ids_of_the_earlier_release_lose_points`, `orphans_copy_loses_the_keys_of_a_numbered_batch` | Unconfirmed. The second gives `--first-id` beside a key, which is now refused. The first, and an adapted second, ask a cluster of 0.4 with the new client, which is refused too. With that one wait changed, both ran out of time at 170 s, for a cause that nobody has looked into. The adapted one passed before releases were kept apart. |
| `earlier_client_lets_a_second_model_into_a_dataset`, `two_catalogs_after_a_restore_during_the_upgrade` | They need two releases side by side. In the script that stands for the first, **`restore --overwrite` of 0.4 and of 0.5 still exits with 0** against an upgraded cluster whose hosts all lie on the client's machine. That has no test yet. |

Of the 49 scripts of [the later checks](checks-of-0.5-and-its-fixes.md), 39 pass. Four show faults that are among the known issues. Two show what the journal alone records: `verify` with descending first ids, and the refusal of very large floats in a CSV.
Four cannot be staged as written. Of those, the night after 0.4 passes once its wait uses the old client, and the hosts that an upgrade missed are stopped by the new refusal of `vouch`.
The other two, a loss by two restores and `--without` during a rolling upgrade, use what is gone. The loss has a test of its own.

## The tests

The whole of CI passed from a fresh clone, in 20 minutes. Ten crowded runs passed for the new tests of seats, of awkward moments, of revived batches, and of the last fixes to the night and to admission.
The night's other new tests have had fewer than ten, as have the changed tests of cold starts and of moving members.

A model that had written none of them read the changed tests of faults, and ran none. Most are as strict, and the four planted bugs are the same. These are weaker, and not yet mended:

- `test_replaced_catalog.py` no longer checks the text of one refusal. Its `assert child.communicate()` is always true, so any exit with 7 passes.
- Its `assert_that_a_restore_is_refused` now calls the function, with `is_on_loopback` patched, and so checks no exit code. Two checks of the command remain.
- The worker's refusal of another `TASK_FORMAT` lost its test with `test_mixed_releases.py`.
- The scheduler's test of the limit on helpers for queries covers only the direct exchange, and not sketches.
- The case of an old disk in `test_seats.py` no longer checks that an acknowledged batch survives.
