# An orphan that was a second copy stopped every job once its twin was dropped

**How it showed.** After a restore the nightly script ingested a batch again, and `orphans adopt --all` left the orphan as a second copy. When the script dropped that batch,
30 nights later, every `run` exited with 4. The remedy that it named, `adopt --all`, put the dropped points back into the dataset.

**Cause.** An orphan was excused only while the dataset had a live batch with its name and contents. The drop of that twin left no trace on the orphan.

**Fix.** The key `twins/FOLDER` names the batch that stands for an orphan (`storage/twins.py`). Once the catalog shows that batch's drop, by its record or its tombstone,
the orphan stops no job and `adopt --all` leaves it, or keeps it as dropped for the results that read it. No file is deleted, and adopting it by name brings it back.

Not every twin may stand for the orphan. A restore can revive a copy that was dropped before the orphan was ingested, and the operator then drops it again. And `adopt` may ask
for the drop of a damaged copy. So `adopt` writes the key for a twin that it has read through, and empties it for one that it could not; and `drop` writes it, unless `adopt` has,
for a twin that was ingested after the orphan. That order comes from etcd's revisions: when it came from the clients' clocks, a fast clock let a revived copy stand for the orphan,
and jobs left the orphan out without a word. `drop` empties the key if the twin has lost a file, since `status` asks for that drop and the orphan is then the last copy.

**Test.** `test_a_second_copy_of_a_batch_that_is_then_dropped_stops_no_job_and_does_not_come_back` in `tests/cluster/restore/test_orphans.py`. The test before it guards the exceptions.

**Cost.** One more kind of key, and one more read of etcd in a drop. A drop by an earlier release counts for nothing once its files are collected, nor does one made
before any holder has reported the orphan: jobs are then refused until a person adopts or discards it.
That is as it should be. The catalog then cannot show that these points were meant to go, the refusal names the orphan, and `discard --last-copy` ends it.
