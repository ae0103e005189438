# Adoption took what an ingest refuses, and refused what it takes

**Found by.** An independent check of restores. The signs were a lead from reading the code.

**How it showed.** Rows without ids that had been sent again in another order were adopted too, and counted twice. Negative ids were adopted
beside uint64 ids. A batch with a wider kept column could not be adopted at all, nor one whose features a later ingest had in another order.

**Cause.** Adoption had a rule of its own, and an ingest took no notice of orphans. Adoption also dropped the batches in its way before it
had asked all of an ingest's questions.

**Fix.** Both use [one admission](../designs/one-admission.md). Every batch that could refuse the orphan is known before any is dropped. An
ingest matches its features and types to the orphans that could stand beside it.

**What did not work.** The drop and the adoption cannot be one transaction: a record that is overwritten keeps the revision that created it,
by which pins know their batches. The orphan stops all jobs in between.

The first fix took an equal first row for proof that a batch without ids had grown from an orphan, and so refused a sound one. That is now only
a reason to read the larger of the two, and compare its ends with the smaller.

**Test.** `test_adoption_takes_just_what_an_ingest_would` in `tests/cluster/restore/test_as_it_was.py`.

**Cost.** An ingest reads the labels of its dataset's orphans.
