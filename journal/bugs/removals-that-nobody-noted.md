# Three removals around a restore were misjudged

**Found by** a reading, as leads.

**How it showed.** An orphan was discarded while its holders were down, and after the next restore `adopt --all` took it. A note of a removal that the disk had refused was lost when the node joined again. And a batch was dropped because its holders were dead, and its orphaned copy then counted as dropped too, so jobs left it out.

**Cause.** The control hosts noticed a removal by the manifest that vanished, and an orphan has none. The refused notes belonged to one stay among the members. A dead node stays in a file's list of holders.

**Fix.** After each removal the control hosts also look for the tombstones of former orphans. Refused notes belong to the process. A twin stands for an orphan only if a holder of each file is up.

**What did not work.** A note that the disk refuses until the process ends is still lost. To read every tombstone at each start would save it, but they grow for ever. The holders and the other control hosts have their own notes.

**Test.** The last two tests of `tests/cluster/restore/test_unseen_removals.py`.

**Cost.** Each removal has five nodes list the former orphans. A drop while a twin's holders restart leaves its orphan for the operator to discard.
