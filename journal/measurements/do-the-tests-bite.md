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
