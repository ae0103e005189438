# One answer to "is this file safe?"

A host with notice took a ping for the answer, `--if-changed` and readers took the catalog's list, and drain, repair and a repeated ingest each had a reading of their own.
`cluster/copy_check.py` now answers for all: yes, lost or unknown. The other options below lost on argument, and were not built.

| Question | Choice | What lost, and why |
|---|---|---|
| What shows that a copy is good? | Its node reads all of it from the disk. That counts until the node joins again. | A ping, a listing or a footer, none of which sees a flipped bit. |
| When is a file lost? | When every listed holder and every running node says that it has no good copy, and no node is unheard since a restore. | An empty list, since a restore sets the lists back. Waiting for every node that is down: among 400 hosts one always is, and no loss would ever be reported. |
| What if a holder gets notice after it was read? | The transaction that relies on it compares its record, and the topology. | Looking again just before, which only narrows the gap. |
| How many copies must a host with notice see? | One, on a node that stays. | The full rule, by which every restart would copy a whole host. |

A node that is down, is not listed for a file, and has been up since the last restore is taken not to have it. It could have a copy that it gave up after a failed read.
A verdict of lost deletes nothing by itself, and such a node lists its copy again when it returns.

## What each deletion relies on

| Deleted | Only if |
|---|---|
| A spare copy | Others that meet the rule have just read theirs back, and one transaction finds them unchanged, undrained and without notice. |
| A folder | The catalog has its tombstone, or closed it unsealed and no label says otherwise. |
| Scratch in a sealed folder | The manifest, which never changes and has a checksum, lacks it. |
| A corrupt file | It failed its own checksum. It is kept for a week, unless it cannot be moved. |
| A draft | Nobody holds its lock. |
| etcd's data | Never: it is renamed. Only its note, a trial's folder, and the folders under `run_dir` are removed. |
