# An ingest of another model kept the orphans from being adopted

**Found by** testers of ba6d3ef2.

**How it showed.** After a restore, `--model v2` was acknowledged beside orphans of v1. One of two acknowledged batches then had to be given up.

**Cause.** `ingest` passed over the orphans that its input did not fit.

**Fix.** The orphans that `adopt --all` could take count like live batches, for the columns, the metric, the model and the kind of id. If an orphan with a model was out of sight, its adoption refuses a later batch that names none.

**Test.** `test_an_input_that_an_orphan_could_not_join_is_refused` and the next test in `tests/cluster/restore/test_before_the_adoption.py`. `tests/cluster/restore/test_as_it_was.py` now hides an orphan in order to ingest what does not fit it.

**Cost.** To begin a dataset anew in another shape, discard its orphans first.
