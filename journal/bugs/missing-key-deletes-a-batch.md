# The collector took a missing key for leave to delete

**How it showed.** Both copies of an acknowledged batch were deleted after one bit flipped in one etcd member's database, after the user's
own etcd was restored from a snapshot made during the ingest, and after one member came back with an old disk and another with none.

**Cause.** A folder counted as dead if the catalog knew it, and it was neither open nor sealed. Two absences were the whole of the evidence,
and damage or a step back in time gives just those.

**Fix.** Sealing also writes `sealed/F`, and a drop's purge, a deletion and a discard trade that for the tombstone `discarded/F`. A closed
folder is deleted in three cases, and is an orphan in any other:

| The catalog has | and |
|---|---|
| a tombstone | no manifest. |
| the list of records that an earlier release wrote at sealing, without `sealed/F` | none of those records, nor a dropped batch, names the folder. That is how such a release dropped and deleted. |
| no sign that it was ever sealed | the node's disk has none either, and no node has reported a label. |

For the last case every holder keeps a *mark*, an empty file that it writes when it sees the manifest. A node could miss that moment, so an
ingest also stores a mark on its holders after its record and before it answers. The label, which is stored before the record, cannot serve:
every client that died just before its record would leave an orphan. A job needs no such step, since its folder has no lease, and stays
open in an etcd that was set back, until the nodes find that out and make it an orphan.

Deleting a job that has not committed writes no tombstone, because after a restore its folder may be a committed result.

**Test.** `tests/cluster/repair/test_collection.py`: `test_a_batch_whose_keys_go_missing_becomes_an_orphan`,
`test_what_an_earlier_release_dropped_or_deleted_leaves_the_disks` and
`test_an_ingest_does_not_answer_until_a_holder_knows_that_its_batch_is_sealed`.
`test_deleting_the_record_of_an_interrupted_job_spares_its_orphan` guards the last rule.

**Cost.** One more key for each folder, kept for ever, and one more small fsync on each holder before an ingest answers. If both holders of
a file stop answering just after the record, `ingest` exits with 7. What an earlier release seals or deletes needed more, which
has since taken the place of the table's second row: see [bug-deletions-without-tombstones.md](deletions-without-tombstones.md).
