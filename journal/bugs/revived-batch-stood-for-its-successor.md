# A revived batch passed for a safe copy of its successor

**Found by** an independent check of restores.

**How it showed.** A batch was dropped and ingested again after a backup. After the restore, `adopt` called the new one a second copy. Dropping the old one again then left both out, and after `discard` a newer backup deleted the last copy.

**Cause.** Adoption did not ask whether a node had seen the live batch dropped, as an ingest does.

**Fix.** It asks. `adopt` then refuses until that batch is dropped again, and `discard` counts the orphan as a last copy.

**What did not work.** Adopting it in the other's place was rejected: the operator's next step is to repeat the drop, by name.

**Test.** `tests/cluster/restore/test_second_copies.py`.

**Cost.** One more command. A drop that no holder remembers still goes unseen.

**A later failure.** `test_a_copy_does_not_displace_kept_columns_that_are_only_out_of_reach` failed once under load, since `adopt` did not name the nodes that were down. By reading, repair had made the revived batch whole between two kills, and the new refusal then came before the one that names them. That one now comes first.
