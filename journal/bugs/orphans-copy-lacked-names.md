# `orphans copy` lost a batch's names and its metric

**Found by** an independent reading, as a lead.

**How it showed.** The copy had one column `vector`, in an order that nothing told. It could be ingested only by position, and as Euclidean unless its user remembered otherwise.

**Cause.** Both are in the label, which `discard` deletes.

**Fix.** The copy has a column for each named feature too, and the command prints the options that ingest it as it was. `vector` stays for the programs that read it.
An independent check found that the copy of a matrix passed for one with ids of its own, so `--on-repeat first` dropped its points. Its footer now has a mark that `ingest` reads. `test_second_copies.py` shows it.

**Test.** `test_the_copy_of_a_batch_has_its_features_by_name_and_tells_its_metric` in `tests/cluster/restore/test_as_it_was.py`.

**Cost.** Such a copy is twice as large. A batch that lacks files, or keeps a feature under cosine, gets no named columns. Nor does one with a feature `Amount` and a kept `amount`, which an independent check saw taken for each other.
