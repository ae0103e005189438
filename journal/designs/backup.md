# Restoring the catalog without losing newer files

Several of these choices were later found wanting. [Tombstones](../bugs/missing-key-deletes-a-batch.md), [labels](../bugs/late-labels.md),
[jobs after a restore](../bugs/jobs-before-the-catalog-is-whole.md) and [lost orphans](../bugs/lost-orphan.md) have what holds now.

**The problem.** The collector took any folder that was neither open nor sealed for dead. That holds only while time
runs forward. When we put copies of etcd's folders back on the old code, the nodes deleted a batch acknowledged after the copy.
Hosts that had kept running also watched for revisions that the restored etcd had not reached, never heard of the new
head of Ray, and so never had a worker again.

## Telling an orphan from garbage

| Option | Verdict |
|---|---|
| Each node notes the catalog's generation, and spares what is unknown when that changes. | Blind to a restore by hand, or of the user's own etcd. |
| Each node notes the highest revision that it has seen. | The restored catalog soon passes it, and a late node sees nothing amiss. |
| A tombstone for each dead folder. | An ingest whose lease expires writes none. |
| **A key, `known/F`, written when a folder is opened, and kept.** | Chosen. Deleting now needs positive evidence, and the node keeps no state. |

The keys are never pruned. At an estimated 150 bytes each, a thousand ingests a night add 55 MB a year to a quota of 8 GiB.

A folder that was *open* at the backup is known, and may have been sealed since. So `kestrel restore` edits the catalog
before any client can reach it: it forgets those folders, fails the running jobs, and revokes every lease. A restore by other
means does not, and can lose an ingest that was under way at the very moment of the copy.

An orphan is not moved. Where it lies, the stores can still serve it, adoption is one transaction, and discarding is the writing of its `known` key.

## Labels

To adopt a folder we need its manifest and its records. Storing them beside the files before the commit would add an fsync
and up to two megabytes to each commit, and repair would have to look after them. Instead the holders of a folder's first three files copy them
from etcd as soon as their watch shows the manifest. If every one of them stops in that moment, and the catalog is then lost as well, the folder has no
label. Its files are kept all the same, and `kestrel orphans copy` gives them back.

## Adoption

Our first adoption trusted two things that a restore breaks.

**That a record has files.** The backup names folders that have been collected since. If a batch was dropped and ingested again,
`adopt` found the old record, and told the operator to discard the only copy. A job that was deleted and run again got the same advice.
Now every node is asked, and reads the files through. The catalog's lists of copies would be quicker, but they are as old as the backup.
Equal digests do not make a second copy either, since a digest leaves out kept values: the checksums of their files must agree too.

**That revisions tell which batches a result read.** A pin meant "those live when I was created", so a result adopted before
its batch held nothing. `verify` made the same mistake.

| Option | Verdict |
|---|---|
| Refuse a result until its batches are adopted. | A drop before the adoption still takes its columns, and a batch that was replaced can never be adopted. |
| Write the pin again whenever a batch is adopted. | It would then hold batches that the job never read, and lose those dropped in between. |
| **A committed job's pin names its folders, and a node writes such a pin as it reports an orphan.** | Chosen. No order matters. |

A result holds nothing until a node with its label has reported. We first overlooked that `adopt` and `discard` could then delete
its kept columns as a mere second copy. Now neither gives up a folder with kept columns while any node is down.

So could an operator's own drop. Now a node reports before it joins, a restore lists every node as *unheard* until then, and kept columns
are not purged while two hosts are unheard. `run` refuses an orphan's id, but only warns of unheard hosts: a restore without three dead hosts must be able to run jobs.

What remains: if every disk of an orphan is lost, its pin stays, and keeps those batches' files after they are dropped.

## Watches

etcd 3.4 cannot raise the revision of a restored snapshot. So a watch ends, and its reader loads afresh, when the cluster's id changes or the
member's revision is behind the watch's own. The first covers `kestrel restore`, and the second a restore by hand, unless the host
sleeps until the revisions have caught up.
