# Damage that no member could outvote changed a job's answer

**How it showed.** A job of 150 points and k = 3 was queued, and no member of etcd that was well could be asked.

| Damage | What committed |
|---|---|
| The revisions that created a batch's record and its manifest both seemed later | 100 points |
| A batch was gone without a trace, as after a purge that believed those revisions | 100 points |
| The revisions that created the job and its pin both seemed later | A batch that was ingested after the job was submitted |
| `k` in the record of a job that an earlier release had queued | k = 2 |

**Cause.** Which batches a job read rested on revisions alone, and a writer cannot put its own revision under a checksum. An earlier release wrote `k` once, with none.
[The vote](one-member-decided-a-job.md) fell back on one member's word.

**Fix.** The submitter reads the live batches, and writes a fingerprint of their folders into the pin, under its checksum. The transaction holds only if no batch has been ingested or dropped since that read,
and is otherwise tried again. A snapshot that does not have the pin's fingerprint is refused, on any member. Revisions still find the batches, but no longer vouch for them.

A pin without a fingerprint is an earlier release's, or was written while no member's records added up. Such a job starts only if two members agree on its record and its batches. Otherwise it fails, until [a client asks for it again](earlier-jobs-refused.md).
Nothing else that the earlier release stored repeats `k`.

A first attempt let ingests pass between the read and the pin, and believed the revisions for those alone. The third row above widens that gap, so it was given up.

**Test.** In `tests/cluster/catalog/test_damaged_records.py`: `test_no_job_leaves_out_a_batch_for_two_damaged_revisions` and all that follow it.
The last now runs on an etcd of one member. It used to write its damage to all three, which no reader can tell from an earlier release that asked for k = 2.

**Cost.** A pin has one more field, which earlier releases pass over. A submission reads the dataset's records where it read their keys, and starts again if an ingest or a drop lands within those few milliseconds.
If etcd has one member, or only one answers the coordinator, a job that an earlier release submitted does not run by itself: upgrade the clients too.
The submission compares revisions that it did not compare before, so damage to them can [set a member apart](member-acted-alone.md).
