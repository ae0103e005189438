# A purge or a drop could make one member's damage last

**How it showed.** One record was damaged during a purge or a drop. Both go through etcd's log, so the good members obey them.

| Damage | What followed |
|---|---|
| `added` of a dropped batch that was ingested between a job's first pin and its renewed one | The batch was purged, and the job committed without it. |
| `folder` of a dropped batch that a result holds | The purge deleted the record and left the manifest. Every job on the dataset then failed, until a restore. |
| The name of the field `metric` of a live batch, which was then dropped | The drop wrote the field again, with its default. A job that had pinned the batch took it for Euclidean. |

**Cause.** [The purge's second witness](damaged-dropped-record.md) was the revision that created the job, which says nothing of a renewed pin.
The purge did not compare a record with its key. And a drop decoded the record and encoded it again.

**Fix.** The purge goes by a job's pin if a second revision bears that out. If none does, it spares every batch that was live at any time between the first and the last write of the job's record.
It passes over a record that names another folder than its key does. A drop copies the record as it is, and adds only `added`.

**Test.** In `tests/cluster/catalog/test_damaged_records.py`: `test_a_purge_spares_the_batches_of_a_renewed_pin_and_no_others`,
`test_a_purge_that_reads_a_damaged_name_of_a_folder_stops_no_later_job` and `test_a_drop_does_not_hide_the_damaged_name_of_a_field`.

**Cost.** A drop reads the records of the dataset's batches where it read their keys. Damage that a drop has copied is on every member, and the jobs that meet it fail.
