# One format, and one migration

**Problem.** Releases up to `6ea3dbd` wrote no checksums, no `sealed` keys, no tombstones and no fingerprints in pins. `08b52fe` never
rewrote what they had left, and allowed them to run beside it. So every read by the client of etcd, every pass of the collector and every
start of a job had a branch for them. No test ran on anything that an old release had really stored: each staged its own idea of that.

**How we knew.** A search for "earlier release" in `cluster/` gave 30 places. They were of three kinds.

| Kind | What | Now |
|---|---|---|
| So that they can run beside this release | The tripwire at each sealing, and `protect` at each pass; an orphan that they discard; their nodes' missing inventory and `labelled`; their workers' missing `hand_over`; reports cut short for their hosts | Deleted |
| So that their records are understood in passing | A vote, in each process, on each record without a checksum; deletions judged by their traces; `vouch`, and the coordinator's vote on a bare pin | `catalog/migration.py` |
| So that what lies outside the catalog opens | Empty markers of restores, notes that name no cluster, labels without a checksum, `upkeep_seconds`, batches whose key only their shards show, old results in folders and buckets | Kept |

The third kind cannot be migrated once. A disk may return after a year, and a full one still writes an empty marker.

**Choice.** The catalog has a format number, and the first node of this release to join raises it from 1 to 2 in four steps: pins, tombstones,
`sealed` keys, checksums. Records keep their `version` of 1, and `08b52fe` already writes all that format 2 needs, so it runs beside this release.

- *Damage.* Each step's list of changes is what two members agree on. Writing it mends the third. Two that differ, with no third, get nothing.
  With one member there is no second word, so a record gets its checksum only if it passes the checks of its fields, and those checks stay.
- *Cuts, races and restores.* Each change is one transaction, conditional on a lock and on the records that it came from. The count of steps is in the catalog,
  so a backup brings its own. The order matters: a deletion is told by the revision of the dataset's record, which the last step overwrites.
- *A job that was queued or running* by `6ea3dbd` fails, and its retry keeps its batches. On one member only the user can vouch for its k, and the retry compares that.

| Option | Why not |
|---|---|
| A command that the operator runs | It must be run again after each restore of an old backup, also one of the user's own etcd, of which nobody tells Kestrel. |
| No number, and a scan at each join | Every node would read every record at each join, and the traces of deletions would be judged after they had been overwritten. |
| Refuse every record that has no checksum | The roster of etcd must be read before any migration. And one ingest by a forgotten old client would stop every node's reading of the manifests. |
| Records of `version` 2 | `08b52fe` would refuse them, which ends rolling upgrades. |
| A node waits while no member can read some record | One unreadable job would take all data out of service at the upgrade. The node warns and joins. Unmigrated pins then fail their jobs, and old deletions show as orphans. |

The price of the third row is that a client of this release which meets a catalog before any such node does takes one member's word for an old record. Clients are upgraded last.

**A wrong guess.** We took it that a record could be written again unchanged without harm. But a dropped batch whose two revisions lie on either side of a pin counted as
damage, so a cancelled job could not have been retried. The pin's fingerprint already judges every batch that it counted, and that check now covers only the others.
For the same reason a coordinator of `08b52fe` may fail such a retry, so jobs still wait for the last host.

**Size.** The package did not shrink: about 260 lines went, and 365 came. But 290 of those lie in two files, which run once.

**The fixtures** are clusters of three hosts, 66 and 72 KB packed, which each release stored itself. A member's log holds its ports, so they keep one database,
from which a test makes members afresh with the same revisions. They are opened on Kestrel's etcd, on the user's, and through a restore after the migration.

**A purge of unknown date.** If `6ea3dbd` purged a batch that a stopped job had pinned, which takes damage, nothing tells when. At first the migration vouched for what was left, and the retry then lacked that batch.
It now vouches only if a tombstone, or the revision of the dataset's last drop, shows that the batch went before the pin. Asking for a tombstone alone also stopped the fixture's running job.
The cost is that such a job must be deleted and started afresh if that release had purged one of its dataset's batches, and one was dropped after the job began. It had not committed, so nothing is lost.

## The folders

The cluster's package got a folder for each concern at the same time. `restore/` lies below `storage/`, since an ingest writes a label and passes the gate.
So `drop`, which consults the twins, left the catalog; the supervisor of a member, which reads write-offs, went to `host/`; and `disk.py` and `failures.py` lie beside the folders.
`fence.py` and `cold_start.py` stay in `etcd/`, whose client needs them.

## One routine for copies

Orphans had a loop of their own that chose targets and copied. `Repair.copy` now does that for every file. `orphan_copies` still *finds* its files by asking the disks.
To have their holders find them, as for other files, each orphan would need lists of copies in the catalog. A second restore would forget those, and nodes of `08b52fe` would not keep them. That was not built.

## A rolling upgrade

By hand, once: three hosts stored by `6ea3dbd` were started under `08b52fe`, which left 15 records without a checksum, and were then upgraded one by one. The first upgraded node left none.
At each stage clients of both releases ingested, dropped each other's batches and read the same outliers. At the end each ran a job, with the same digest, and the disks held just the 15 folders that had a manifest.
