# A command could copy one member's damage to all

**How it showed.** One record was damaged in one running member of etcd, and a command asked that member.

| Damage | What followed |
|---|---|
| `folder` of a batch, which was then dropped | The drop wrote it to every member. The dataset's jobs failed until a restore. |
| `folder` of a job | The client believed it. A deletion would have given up a folder that does not exist, and left the real one on the disks for good. |
| The name of the field `folder` of a job | `jobs` exited with 1. |
| The name of the field `state` of a job | `jobs` showed a committed job as queued. |

Every other write that starts from a read had the same fault: of a dataset's record, a job's, or a list of copies. None could delete another folder's files, since a folder's name has 64 random bits.

**Cause.** etcd's database has no checksums. Only the fields that decide a job's answer had been given a second witness, one by one.

**Fix.** The client of etcd ends each record with a CRC-32 of its key and its text (`cluster/etcd/checksum.py`). If a record fails that, and the transaction may be sent again, each member is asked in turn.
`backup` passes over a member that cannot read the records that a restore needs.

The checksum is 32 spaces and tabs after the JSON. A field would not do: an earlier release keeps the fields that it does not know, so it would write a changed record with the old checksum.
It passes over the blanks, and leaves them off. A record without them is believed, but for two checks. That of a job, a batch, a result or a list of copies must have the fields that every release writes.
And a drop refuses a folder of which the catalog has no other trace.

**Test.** In `tests/cluster/etcd/test_one_damaged_member.py`: the two that begin `test_a_drop_does_not_copy`, `test_a_damaged_record_of_a_job_misleads_no_listing_no_backup_and_no_deletion`,
`test_a_write_that_reads_a_damaged_record_is_answered_by_another_member` and `test_a_record_that_has_lost_the_name_of_a_field_is_called_damaged`.
`test_no_flipped_bit_changes_a_record_unnoticed` in `tests/cluster/etcd/test_etcd_client.py` flips every bit of one record.

**Cost.** A change of format that earlier releases read: 32 bytes for each record. A drop makes one more read for each batch.
Damage that did no harm, as to a time of day, now counts too. If every member has it, or there is only one, whatever reads that record exits with 7 until a backup is restored, or the record is put again without its blanks.
Whoever edits a record by hand must leave them off too. A coordinator that reads a damaged record of progress as it takes a job up fails that job.

**What is left.** Revisions have no checksum, nor have values that are not JSON objects, nor the records of an earlier release until they are written again. These tests were expected to fail.

| Test | Why it stayed |
|---|---|
| `test_a_listing_succeeds_although_its_member_has_damaged_a_batch_of_an_earlier_release` | Only the coordinator asks another member when records that seem whole do not add up. |
| `test_no_job_leaves_out_a_batch_for_two_damaged_revisions` | A writer does not know its revision, so it cannot put it under the checksum. A third witness would fall to three flips. |
| `test_a_job_that_an_earlier_release_queued_does_not_commit_with_a_damaged_k` | That release wrote `k` once. |

Having two members answer every transaction would close all three, except where etcd has one member. That was not tried.
All three pass since: see [the first](unchecked-records-believed.md) and [the other two](lone-member-decided-a-job.md).
