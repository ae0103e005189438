# A commit marker that stays, in place of marks on the loser's files

**The problem.** Two faults of racing runs in a bucket were left at `08b52fe`, each with a test that was expected to fail.

- A loser could exit with 0 over rows that a paused sweeper then deleted, if the sweeper's traces were removed by hand and [a stalled upload wiped its brand](../bugs/sweeper-deleted-commit.md).
- The brand wrote a rival's file again, and so [could bring back a large one](../bugs/brand-in-parts.md) that its owner had just deleted.

They have one cause. A manifest counted unless something said that it was swept, so safety rested on an absence, and every removal erred towards loss.
Three fixes in a row (the probe, the tombstone, the brand) had each added one more trace, which could be removed in its turn.

## The options

| Option | Outcome |
|---|---|
| One more trace of the sweeper | Not built. Whatever it writes can be removed, and a late upload restores any listed file. |
| Write the report a second time, once the run is kept | Not built. Nothing more would stay, but a report is promised never to change, and whatever waits for one would fire twice. |
| Never delete another run's files | Not built. Readers that list the folder would see a killed run's rows twice, for good. |
| A marker that is only created and deleted, with no compare-and-swap | Not built. It is as safe for the rows, and simpler. But a late sweeper would delete the marker of a run that had meanwhile succeeded, and the next run would replace that result. |
| **A marker that stays, without which a manifest does not count** | Chosen. |

The argument for its safety is at the top of `io/lake/manifest.py`. The tombstone and the brand are gone, with the code that wrote a file again. A sweeper now only deletes rows.

This fix had been tried and turned down, for three reasons.

- *Every result holds a file that is not its rows.* So it does: `_run-<id>-commit`. Its name is hidden from readers of Parquet as the report's is, and the kept state is the empty one, so it has no bytes.
- *The results of earlier releases would be computed again.* A new manifest names its marker in `commit_marker`, and one without that field counts as it did. Its driver has ended, so no sweeper is after its rows.
  A driver of the earlier release that is still running gets no such protection, which is why the changelog says not to let releases race.
- *So would a result that was copied by its report's `files`.* That stays true, unless the copy takes the marker along. Readers accept such a copy, and another job still may not replace it.

## What the first draft of the argument missed

- **A kept run can write its manifest again.** If the answer to its write was lost, the repeat may land after the report has been removed twice. So it is not enough that a kept run's manifest has been replaced:
  a sweeper makes that marker swept too, and looks once more. That costs a look only when a result has been mended or replaced.
- **A run's own cleaning is a sweep too.** One that finds its manifest, all its rows and no kept marker fails, but leaves the rows, since another run may have exited with 0 on them before the marker went.
- **A marker that is absent may not have been created yet.** On a disk its draft is listed first. So a sweeper deletes only what it listed before it looked at the marker.

What is assumed is that a store does not carry out a driver's request after it has answered the repeat of it. A first write of the marker that landed that late could open a marker that had been swept and removed.

## Tests

In `tests/lake/test_commit.py`, six cases fail at `08b52fe`: four of `test_a_swept_run_does_not_commit_once_its_marker_and_the_report_are_removed`, and both of `test_a_sweeper_cannot_bring_back_a_file_that_its_owner_deletes`.
Each rule was then broken on purpose, against 87 of that file's cases:

| Broken | Cases that fail |
|---|---|
| A manifest counts without its marker | 32 |
| A sweeper leaves markers as they are | 6 |
| It leaves a replaced run's marker kept | 1 |
| It does not look again after changing that one | 1 |
| A run deletes its rows under its own manifest | 1 |
| A manifest of an earlier release needs a marker | 3 |

By hand, a result that `08b52fe` wrote to the S3 gateway counted, passed `verify` and was left untouched, and `08b52fe` verified a new one. Spark was not run; it skips names that begin with `_`.
