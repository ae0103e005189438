# A damaged record of a job could change its k or its metric

**How it showed.** One field of a job's own record was damaged. Each time the job committed without a word.

| Damage | What followed |
|---|---|
| `k` in the options of a queued job, or in the specification of one that was then taken up again | A job that was asked for 3 neighbours gave 2. |
| The name of the field `metric` in that specification | A job on a cosine dataset committed Euclidean distances. |

**Cause.** The coordinator believed the one record. The plan's checksum protects only what is planned already.

**Fix.** The pin repeats `k`. At each turn the coordinator compares the options' `k` with the pin's and the specification's, and the specification's metric with the batches'.
If they differ, the job fails and says that etcd is damaged.

**Test.** In `tests/cluster/catalog/test_damaged_records.py`: `test_a_job_whose_k_is_damaged_does_not_commit` and `test_a_job_is_not_taken_up_again_with_a_damaged_specification`.

**Cost.** A pin has one more field, which earlier releases pass over. The `k` of a queued job that an earlier release submitted still has no second witness.
