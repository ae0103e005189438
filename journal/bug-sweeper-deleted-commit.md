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

**Still open.** Someone who deletes both the paused run's probe and the winner's report, while both runs are paused, still defeats this. The run
then finds its own manifest, all its rows and no probe, which is just what it finds when a rival has kept its result and tidied up, so no rule
can fail it in the one case and not in the other. The sweeper's deletion cannot be made conditional on another object. Telling the two apart needs a
mark that outlives the tidying. A file beside the result breaks the promise that only the result is left, and can be deleted too. A second
write of the manifest breaks the promise that a report never changes. Readers refuse such a result with exit 12, and running the job again mends it.
`test_a_swept_run_does_not_commit_once_its_probe_and_the_report_are_removed` is expected to fail.
