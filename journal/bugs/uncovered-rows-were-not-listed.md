# No night listed the rows that a dropped batch had hidden

**Found by** independent checks of the nightly script.

**How it showed.** Rows that had been left out as repeats were in no list if the mended feed hid as many others, if its batch was dropped while the night's job ran, or if that batch had no date. A day that had only slices was refused.

**Cause.** The script compared counts of repeats, and learnt of a drop from the dropped day's note, which every night rewrote. `batches --job` left out the batches that had been dropped.

**Fix.** A list has one note, which is written only with that list: all the batches that its job read, each with a digest of its repeats. A day is listed again if it has a new batch, or if its digest has changed and a noted batch has gone before its time. The model of the random nights now tracks which rows each list covered.

**What did not work.** Asking earlier jobs what they searched, with no notes, was ruled out on paper. Jobs last 7 days and lists 30, a rerun replaces its job, and a job that has committed does not show that its lists were written.

**Test.** `test_rows_that_a_mended_batch_uncovers_are_listed_though_it_hides_as_many` in `tests/cluster/night/test_nightly.py`.

**Cost.** A day gets a late list too if a mend only hides more of its rows. After an upgrade, the first mend lists all later days of the old script again, since their repeats are unknown. A note takes about 80 bytes for each batch of the window.
