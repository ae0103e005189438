# `adopt --all` could prefer a batch that was never acknowledged

**How it showed.** An ingest was cut short just before its record, another of the same name was acknowledged, and the catalog was restored.
`kestrel orphans adopt --all` gave the name to the first, half of the time, and refused the acknowledged one as its rival.

**Cause.** Labels are stored before the record, so both had one. Orphans were adopted in the order of their folders' names, which are random.

**Fix.** Those that a holder knows to have been sealed come first. The other still holds its dataset's jobs up until a person discards it:
a missing mark is no proof that it was never acknowledged, since a full disk takes none and an old disk has lost it.

**Test.** `test_an_acknowledged_batch_is_adopted_before_a_namesake_that_was_cut_short` in `tests/cluster/restore/test_across_a_restore.py`.
