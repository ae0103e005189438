# Text in a column called `ID` was thrown away

**Found by.** An independent check of ingest.

**How it showed.** Monday's ids were numbers, and one of Tuesday's was `R150`. Tuesday's rows were numbered and lost their ids, with exit 0,
and those that it replayed counted twice.

**Cause.** An early release overlooked such a column. So that its datasets could go on, the key was dropped whenever a dataset had none.

**Fix.** That code is gone. The batch is refused, as it is if the column is called `id`.

**Test.** `test_a_dataset_whose_key_was_overlooked_goes_on_without_it_only_if_asked` in `tests/cluster/catalog/test_features.py`.

**Cost.** The feeds of such an early dataset need `--id-column none`.
