# An ingest without a model joined a dataset that had just gained one

**Found by** testers of ba6d3ef2.

**How it showed.** A slow ingest without `--model` was acknowledged after another with `--model v2`, and the dataset showed v2 for both.

**Cause.** The missing name was checked once, before the input was read.

**Fix.** It is one of the objections of `admit`, which hold up to the record.

**Test.** `test_a_slow_ingest_without_a_model_does_not_join_a_dataset_that_has_gained_one` in `tests/cluster/catalog/test_admission.py`.

**Cost.** None.
