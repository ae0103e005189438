# Rows counted twice if two batches had other kinds of id

**Found by.** An independent check of inputs. `--keep` in place of `--id-column` was a lead from reading the code.

**How it showed.** One day's ids were decimals, which are a key, and the next day's were integers. Twenty transactions were in both, and the
job had each on two rows.

**Cause.** Nothing compared a batch that has a key with one that has ids, or none.

**Fix.** A dataset has one kind: integer ids, one key, or neither. Any other batch is refused. Where an earlier release let a batch merely
keep the key, a job checks that column too.

**Test.** `test_integers_do_not_join_a_dataset_whose_key_is_a_decimal` in `tests/cluster/catalog/test_admission.py`, and
`test_a_batch_that_only_keeps_the_key_is_refused_or_if_it_is_there_already_checked` in `tests/cluster/storage/test_changing_ingest.py`.

**Cost.** A feed that changes its kind of id needs a new dataset, or the same `--id-column` as before.
