# A paused sweeper deleted a committed result

**How it showed.** One run was paused just before it wrote its manifest, and the winner just before it deleted that run's rows. The winner's
report was removed. Both exited with 0, and no row was left.

**Cause.** The sweeper deleted the run's probe and the run looked for it, but the run's look and its write were two steps.

**Fix.** They contend for the probe by compare-and-swap. A sweeper settles it as swept before it deletes anything, and anyone who relies on
a manifest first settles its probe as kept. That happens after the manifest is written, and not before, so a run that is killed in between
can still be swept. A probe is deleted only after its run's other files.

**Test.** `test_a_paused_sweeper_never_deletes_what_a_paused_run_goes_on_to_commit`, which pauses before each of the sweeper's changes in
turn.

**Cost.** A few more requests for each commit. The store must now honour `If-Match` for every commit, and not only to mend a result.

In the first case the late run now exits with 7. The winner still exits with 0, since its report was removed only after its last look. `OUT` is then left with the late run's report,
which readers refuse with exit 12 once the winner has deleted that run's rows.

**Later.** Removing the `_` files while both runs were paused, and so the probe with the report, still gave exit 0 over rows that were then deleted.
The run found its own manifest, all its rows and no probe, which is also what it finds when a rival has kept its result and tidied up. So the sweeper now also puts a
tombstone among the rows, `run-<run>-swept-by-<sweeper>.parquet`, before its last look at the report, and deletes it after them. A manifest without a probe does not count while another
run's tombstone lies beside it. If that last look finds the run's own manifest, the sweeper takes its tombstone back; since someone may have relied on the manifest
just before the tombstone came, the run leaves its rows to the sweeper. `test_a_swept_run_does_not_commit_once_its_marker_and_the_report_are_removed` and
`test_a_paused_sweeper_spares_what_was_confirmed_after_all_but_parquet_was_removed` show this. It costs a write for each rival that left rows, and one or two listings.
Where the credential may not delete, the tombstones stay with those rows.
At first a tombstone had no bytes, so one that a killed sweeper left made other readers of Parquet refuse the whole folder. It is now a Parquet file with the result's columns and no rows
(today's test is `test_readers_that_list_the_folder_see_only_the_rows_of_the_result`).

**Why not otherwise.** A rival could leave a kept probe to its owner, but a killed owner's would stay for good, and a rerun could still not tell a removed probe from a tidied one.
The sweeper could empty a row file by compare-and-swap first, but may be paused before that too, and a commit does not change the file's version.

**Later still.** Someone who also picked the tombstone out of the run's Parquet files had removed every trace of the sweeper. Once the paused write landed, the store held a report and its rows
and nothing else, just as after any commit. So the trace is now also in a file that the manifest lists. A sweeper that has looked at the report, and means to delete a rival's rows, *brands* the smallest of those files,
and looks at the report once more. A manifest with a branded file never counts, and whoever removes the brand removes a listed file, which stops the run just as well.

A brand leaves the bytes alone: it is a field of metadata in a bucket, and a time of modification on a disk. So one that comes late, after the run was confirmed, harms no reader. Its sweeper then finds that run's
manifest and deletes nothing, and the next run of the job replaces the result with an equal one. A brand is never taken back, since it may be a second sweeper's too.
The tombstone stays: it can be taken back, earlier releases know it, and it keeps a brand off a confirmed result unless someone removes it.

`test_no_run_confirms_rows_that_a_paused_sweeper_then_deletes_though_all_else_was_removed` pauses before each of the sweeper's changes in turn. It fails without the brand, as does the case of
`test_a_swept_run_does_not_commit_once_its_marker_and_the_report_are_removed` that removes the tombstone. The brand costs one more request for each look at a report. For each rival that left rows in a bucket,
it costs a download and an upload of one file. If that fails, the rows stay, and the command says so.

At first the copy went through the sweeper's temporary folder. If that was full, the job failed after its commit, as did every repeat, and the rival's rows stayed. And a file over 32 MiB that its own run deleted
during the upload came back. The copy now needs no disk, and is written only if the file is still there: see `test_a_rivals_rows_are_swept_from_a_bucket_by_a_driver_whose_own_disk_is_full` and the test after it.
For a large file that took [a second fix](brand-in-parts.md).

A second write of the report, once its probe was kept, would have closed the gap too. But a report is promised never to change, and whatever waits for one would fire twice.

**The limit.** A stalled upload of the very file that was branded may land afterwards, and so wipe the brand.
Nor is there a brand in a store that drops metadata, or on another user's file on a disk. The tombstone is then all there is, as before.
Readers refuse what is left with exit 12, and running the job again mends it. The case `tombstone and brand` of the second test is expected to fail.

**Why it stays.** A sweeper can be paused with a delete on its way, and no condition can stop that delete, since a commit does not change the file. So the run's manifest must not count, and only the store can say so.
Whatever the sweeper wrote there can be removed by hand, and a stalled upload then restores any listed file. The folder holds a report and its rows, exactly as after a good commit, so no further look by the loser, or by a third run, can tell the two apart.
Two ways out were tried:

- *Uploads that may not replace a file.* They cannot wipe a brand, but they do land once the branded file has been deleted. The case `tombstone and file` shows that, and is expected to fail too.
- *A kept probe that stays for good, without which no manifest counts.* That closes both cases, since every removal then errs on the safe side. But every result would hold a file that its report does not list, against the promise that only the result is left,
  and 54 cases in `test_commit.py` that check that promise fail. A result that was copied by its report, or tidied by an earlier release, would be computed again and replaced under its readers. That was judged worse than a loss which
  needs two pauses, a stall and several removals, and which readers refuse. It is the fix to make if the result's format is ever changed.

**In the end** that fix was made, and the tombstone and the brand were deleted: see [commit-marker](../designs/commit-marker.md).
