# One rule admits a batch

## The problem

Four pieces of code decided whether a batch may join a dataset: two in ingest, one in the catalog and one in adoption. Independent checks found
a dozen ways in which they disagreed, or were passed by two ingests at once. The rule must also let 400 hosts send their slices together.

## The options

| Option | For | Against |
|---|---|---|
| Record a batch only if none was added since the check | Simple, and plainly right | Of 400 slices one wins each round. Batches with keys did this. |
| Keep the types, names and kind of id in the dataset's record | One small read | It needs a migration, and a client of the last release would not keep it up to date. A drop would have to narrow it again. |
| Work them out from the live batches, and compare the revision of the dataset's record | No new format, and nothing that can go stale | Each ingest lists the batches, as it did before. |

The third was built. Only a batch whose shape is new to the dataset writes the record, so slices that are alike never disturb each other.
Ingests of the same rows meet on keys that are named by their digests. Those are compared by revision, so one that an earlier release's drop
left behind does no harm. One case that no key can name makes a vacancy exclusive, as in the first option: [a finer unit of time](../bugs/finer-times-after-a-sentinel.md). Rows without ids were another, until [identity had to be declared](declared-identity.md).

`admission.objections` is pure. Ingest raises its first objection. Adoption collects the batches that object, and asks the disks about each.

## What it does not do

- A client of 91b70f1 does not write the dataset's record for a new shape. If it lands in the moment between a newer client's last check and
  that one's record, neither sees the other.
- An orphan without names is adopted by position, even if the dataset was begun again with names while all its holders were down.

## Leads

- **An empty list of holders is called a loss.** For a committed result the disks are now asked. For `--same-batches` the list still decides, and
  that loses nothing: every node has been heard by then, and the advice is to delete a job that never committed, whose batch the user has dropped.
- **A job from a backup retries on its older batches,** although it may have been deleted and submitted again since. This was staged, and it did.
  No disk need show such a deletion, so the retry is refused if it lacks a batch from before the restore, unless it has `--same-batches`.
  The test is `test_a_job_from_the_backup_does_not_leave_out_a_later_batch_unasked`.
- **What each deletion relies on** was read again. A purge rests on pins, on the jobs' own records and on a second member. Adoption and `discard`
  rest on every node's answer. An eviction closes only a suspended folder, and the collector still keeps one that a disk shows as sealed.
