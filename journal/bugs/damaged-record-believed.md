# One damaged record in etcd could change a job's answer

**How it showed.** A damaged member of etcd answers for some minutes before it is found, and nothing compares the members of the user's own etcd. So single records were damaged, to see what follows.

| Damage | What followed |
|---|---|
| The key of a batch, or the revision that created it | A job committed without that batch, and without a word. |
| The name of the field `metric`, `id_type` or `kept_order` in a batch's record | The field took its default. A job on a cosine dataset committed Euclidean distances. |
| The pin of a result | The dropped batch that held its kept columns was purged. A purge goes through the log, so the good members obeyed it too. |

One bit was flipped at each end of every other word and number in the records of a batch and of a result. Each of those changed nothing, or gave an error.

**Cause.** Each of these decisions rested on one key, and etcd's database has no checksums.

**Fix.** Each now needs a second witness, which every release has written.

- A job's snapshot must account for every manifest of its dataset, by a dropped batch or by a live one that is no later than that manifest. Its pin may not be older than the job.
  A batch's record may not both lack one of those fields and have a field that is unknown. Otherwise the job fails, and says that etcd is damaged.
- Before a batch with kept columns is purged, the reports of the dataset's results are read. A result that names the batch is pinned again, which stops the purge.

**Test.** `tests/cluster/catalog/test_damaged_records.py`.

**Cost.** A job that meets the damaged member fails, and has to be run again once that is replaced. If all members have the damage, the dataset's jobs fail until a backup is restored.
The purge of a batch with kept columns reads each report of its dataset once, however many batches go with it.

[Three more ways](damaged-record-listed.md) for one record to decide were found later.
