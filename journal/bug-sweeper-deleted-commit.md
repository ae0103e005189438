# A paused sweeper deleted a committed result

**How it showed.** One run was paused just before it wrote its manifest, and the winner just before it deleted that run's rows. The winner's
report was removed. Both exited with 0, and no row was left.

**Cause.** The sweeper deleted the run's probe and the run looked for it, but the run's look and its write were two steps.

**Fix.** They contend for the probe by compare-and-swap. A sweeper settles it as swept before it deletes anything, and anyone who relies on
a manifest first settles its probe as kept. That happens after the manifest is written, and not before, so a run that is killed in between
can still be swept. A probe is deleted only after its run's other files.

**Test.** `test_a_paused_sweeper_never_deletes_what_a_paused_run_goes_on_to_commit`, which pauses before each of the sweeper's changes in
turn.

**Cost.** A few more requests for each commit. The store must now honour `If-Match` for every commit, and not only to mend a result. Someone
who deletes both a paused run's probe and the winner's report by hand, at the right two moments, can still defeat this.
