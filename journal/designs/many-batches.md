# A window of 12,000 or 30,000 batches

## Requests

A report, a pin, a manifest and an orphan's label can each grow with the batches, and a stock etcd takes 1.5 MiB in a request.

| Option | Verdict |
|---|---|
| Compress more, or pin by revisions | Names of 250 random letters do not compress, and revisions do not survive a restore. |
| Put the list of batches in a file of the result | The purge would need a store to be up, and a lost file could not be made again without that list. The manifest would still grow. |
| Split each kind of record by itself | Four formats, each with its own readers and its own collection. |
| **Split any value in the client of etcd** | Chosen. No caller changes, and the transaction stays atomic. |

Parts are written first, and the transaction puts a pointer and a receipt. Parts whose receipt does not have the revision of their key are deleted after two minutes, by a transaction that compares both.
A writer compares that its parts still exist. Nothing is split while the request fits, so whatever an earlier release could commit, it can still read.

## Ingests and adoptions

Admission needs one batch of each shape, and those with the candidate's name or contents, which have keys of their own. Placement needs the sums of points and shards.
A summary holds the shapes and the sums.

| Option | Verdict |
|---|---|
| Sums in the dataset's record | 400 ingests would make each other try again. |
| Read the records that are newer than the summary | etcd reads them all in order to filter them. |
| **Each batch leaves a copy of its record, and every 32 are added to the summary** | Chosen. etcd's own count of the batches shows whether one has left none. |

That count goes through etcd's index, so it is still linear, but it reads no record.
Every record is still read for rows without ids, which are compared with each batch, and while a dataset has a batch of an earlier release.

## Reads

A long read sends an empty transaction through the log, and has one member answer the rest. Readers of a result locate all its batches in one such read.
A drop reads only the records of its step. The purge keeps the pinned folders in a set, and asks the other members once for all its batches.

Each share of an export still goes through the kept columns of every batch, since its rows come from all of them.
