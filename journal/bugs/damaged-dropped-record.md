# A damaged pin or dropped batch could change what a job read

**How it showed.** A job was cancelled, its dataset changed, one record was damaged, and the job was run again. Each time it committed without a word.

| Damage | What followed |
|---|---|
| The name of the field `metric` in the record of a dropped batch | The field took its default. |
| That record's `added`, upwards | The job left the batch out. It did so even once the damage was gone, since a purge had deleted the batch. |
| That record's `added`, downwards | The job read a batch that was ingested after its pin. |
| The revision that created that record, downwards | The job left the batch out. |
| The revision that created a live batch's record, downwards | The job read a batch that was ingested after its pin. |
| The revision of the pin, upwards | The job read the batches of a later time. |

**Cause.** [The checks of a snapshot](damaged-record-believed.md) covered only live batches, and only a pin that seemed too early, since a job that gives up its pin gets a later one.

**Fix.** A dropped batch's `added` and its manifest must lie on the same side of the pin, and its fields are checked like a live one's.
So must the revisions that created its record and last wrote it. A live batch is refused if it seems older than the pin, while its last write and its manifest are both later.
A pin must have the revision that created its job, unless it says that it was renewed. Then it must not have been written since it was created.
A purge also spares a batch if, by its manifest and the jobs' records, a job that has yet to commit was submitted while it was live. [That did not cover a renewed pin.](damage-outlives-its-member.md)

**Test.** In `tests/cluster/catalog/test_damaged_records.py`: `test_a_job_reads_a_dropped_batch_as_it_pinned_it_or_fails`, the two tests that end in `seems_earlier_than_its_pin`,
and `test_a_purge_that_meets_a_damaged_record_spares_a_batch_that_a_job_has_pinned`.

**Cost.** A renewed pin has a field, which earlier releases pass over. A purge that has a batch to give up reads the jobs' records and that batch's manifest.
A job must be deleted and run afresh if, since its pin, one of its batches has lost its manifest, been adopted, and been dropped.
