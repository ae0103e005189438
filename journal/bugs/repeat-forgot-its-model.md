# A repeated ingest forgot its model

**Found by** testers of ba6d3ef2.

**How it showed.** A stored batch was ingested again with `--model v1`. That exited with 0 and recorded nothing, so a feed of v2 was taken next. `--if-changed` did the same.

**Cause.** A repeat returned the stored record as it was.

**Fix.** The last step of both records the model if the dataset has none, and refuses another. The labels on the disks keep the first record, so a restore from an older backup forgets this name until a batch gives it again.

**Test.** `test_a_repeated_ingest_may_be_the_first_to_name_the_model` in `tests/cluster/catalog/test_admission.py`.

**Cost.** One read of etcd for a repeat that names a model which its batch lacks.
