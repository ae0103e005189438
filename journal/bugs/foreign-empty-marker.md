# Another cluster's empty marker passed for a restore

**How it showed.** A spare control host came up with the `HOST_DIR` of another cluster's spare, on which `6ea3dbd` had seen a restore. If that restore was later than this
cluster's founding, the members set the live catalog aside. If it was earlier, every host took up the marker, and then refused the catalog as replaced.

**Cause.** That release's markers are empty. [Beside etcd's data](foreign-etcd-folder.md), the data tells whose they are. A spare has none.

**What else is in such a folder.** Nothing that proves it another cluster's:

| Evidence | Verdict |
|---|---|
| `credential-digests` | If they match, the folder is ours. If not, it may be ours from before a `rotate`. The file is not synced, nor written on a full disk. |
| Logs | They go to the service manager or are trimmed, and no line is sure to name the cluster. |
| Records of processes | They are in `run_dir`, and not on this disk. |
| A node's `catalog-id` | It may be on another disk, and so says nothing of `HOST_DIR`. |
| Times | Our own restore is later than our founding, but so may another's be. |
| The members know of no such restore | Nor do members that missed a real one, which is what the marker is for. |

**Fix.** So we ask for proof that a marker is *ours*, and never pass over one for lack of it (`host/markers.py`). In `HOST_DIR`, this cluster's etcd data is proof, and so is the digest of
its present authority. In any folder, a marker is harmless if one that is signed or proved, or a control host that answers, tells of that restore or a later one. Such markers are signed.
With any other, the host and its nodes serve nothing, log one line, and look again each second. They leave the digests as they were, or the next start would take those for proof.
A control host stops if a node's disk brings such a marker while it runs.

Each process signs only in its own folder. When the host signed its nodes' markers too, a node's stuck disk kept it from answering, and so held up a cold start.
A new marker's text is synced, and not only its name. Otherwise a power cut soon after a restore emptied both it and the digests, and this release put its own markers in doubt.

This is safe whoever wrote the marker, since the others cannot tell that host from one that is off: members that may have missed a restore wait for it, as for any other.
An upgrade is unattended even with a `rotate`: the members have their data for proof, and answer the rest while they wait for them.

**Test.** `tests/cluster/restore/test_empty_markers.py`. Its first test replaces one that put a marker alone in a folder, and wanted it passed over. Our own spare's folder can be just like that,
if it has lost its digests and logs, so no safe code could pass. That case now asserts what matters, that the members keep the catalog, and another test shows the same folder holding back an old one.
The tests make an earlier release's folders from this one's. We ran the same stories once on folders that `6ea3dbd` wrote.

**Cost.** A host with a foreign marker is off until a person removes it, and holds up a cold start as a dead one does. A person is also needed if our own marker has no proof and no other
control host knows of the restore. Until then, that host does not stop old members that are still running, as it would not if it were off.
Two clusters that were given the same secrets by hand cannot be told apart in this way, and a marker that an earlier release has already spread among our hosts is ours.
