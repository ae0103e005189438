# Pinned seeds of the simulation no longer reached their bugs

**How it showed.** Each fix that a pinned seed guards was undone in a scratch copy, and its test still passed.

| Seeds | Fix undone | Failed at 6ea3dbd | Fails now | What guards the fix now |
|---|---|---|---|---|
| 706, 843 | Only a whole stage lowers its forecast | yes | no | `light_regions_that_send_first_do_not_lower_the_projection`, in 5 of its 16 models |
| 485,003,469 | Helpers leave once a new owner has used up the room | yes | no | **No test that is known** |
| 700,011,173 | [Receipts wait for the plan](lost-plan-receipt.md) | pinned later | no | The two tests of that entry |

**Cause.** A seed fixes the job and the faults, but a bug also needs the schedule to make the same choices at the same moments. Those changed with the work on replication under faults.
6a8f093 also put two kinds of file in the middle of `Kind`, whose numbers the model hashes, and so redrew the jobs with scores, as those of 706 and 843 are.
But all these seeds had lost their bugs before that commit, so the old numbers would not bring them back.

**Fix.** The seeds stay. None of the first 1,500 reaches either of the first two bugs. For the first, a new test looks at the cause: in a job without faults, the projection must never fall below what the job needs.
For the second, over 1,500 runs that were aimed at it, with lost and ailing owners beside thefts, did not reach it either. It takes a helper that wants a copy in the very step in which a region must move.
That fix is still in `Schedule::arrange_teams`, and every seed still checks each optional copy against the limit.

**Cost.** None.
