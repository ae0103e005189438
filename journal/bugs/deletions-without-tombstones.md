# A deletion by an earlier release looked just like damage

**How it showed.** In two ways. A batch that an earlier release sealed was deleted from the disks when its manifest and its records were all
taken out of etcd. And what this release had sealed, and an earlier one then deleted, purged or discarded, stayed as an orphan, and `run` refused its dataset or its id.

**Cause.** An earlier release deletes by removing those very keys, and leaves no tombstone. So the collector went by who sealed the folder: see
[bug-missing-key-deletes-a-batch.md](missing-key-deletes-a-batch.md).

**Fix.** The earlier release is made to leave a trace. Whenever it gives up a folder, and at no other time, it deletes every key under `copies/F/`.
So sealing puts a *tripwire* there, `copies/F/!`, which that release reads as the copies of a file that the manifest lacks, and passes over.
Every node gives `sealed/F` and the tripwire to any folder that has a manifest and lacks them, before it serves and at each pass. From then on
it does not matter who sealed it. Without a tombstone, a folder that was sealed is deleted only if all of this holds:

- `known/F` is still there, and lists its records;
- the manifest and the tripwire are gone, and neither those records nor a dropped batch name the folder;
- for a batch, its dataset's record has been written or deleted since it was sealed, as every drop does.

etcd's file keeps the writes of a transaction in order, and `known/F` lies between the manifest and the tripwire. So one damaged stretch cannot take those two and leave it.

An earlier release discards an orphan by writing an empty `known/F`, which is also what an etcd that was set back into an ingest shows. So a node that
finds a folder with no `known/F` writes `strays/F`. No folder is opened once it is on a disk, so a `known/F` that is younger than that is a person's word.

| Weighed, and not built | Why not |
|---|---|
| Noting each `dropped` record | The purge can follow within a moment, while every new node is down. The deletion of a job writes nothing at all. |
| Looking for the deletion in etcd's history | It is kept for ten minutes. |
| A newer format, which an earlier release refuses | It would refuse to read as well, and so end rolling upgrades. |

**Test.** In `tests/cluster/repair/test_collection.py`: `test_what_an_earlier_release_sealed_outlasts_the_loss_of_its_manifest_and_records`,
`test_a_batch_that_an_earlier_release_purged_holds_up_no_job` and
`test_what_an_earlier_release_dropped_or_deleted_leaves_the_disks`. They write what 6ea3dbd writes, key for key. The drops and deletions were also tried once with the real 6ea3dbd:
as the whole cluster, as two hosts of three, as the client alone, and as the author of a backup.

**Cost.** One more key for each sealed folder, and one for each orphan that a restore makes. Whoever repeats an earlier release's deletion by hand, with every key of it, has deleted the folder.
A node that still runs the earlier release collects as it always did, and a folder is protected only once a node of this one has seen it.
If an orphan was discarded before the upgrade, while one of its holders was down, that holder reports it once more.

**Since then** this fix has become part of the catalog's migration: see [one-format](../designs/one-format.md). The test of an orphan that such a release discards went with it, since those releases no longer run beside this one.
