# One commit to a bucket, which survives a cleared folder

**The problem.** A test from outside held a driver just before its commit, cleared `OUT`, started the job again, and let the first driver go on.
It wrote a manifest of deleted files and exited with 0, and the good run lost to it. We had assumed that only Kestrel deletes under `OUT`,
but clearing it is the first thing an operator does about a job that seems stuck. `export` and `knn` in one process had a second commit,
by claims, with the same fault; and their report listed no files, so a reader could not tell that some were gone.

## The commit

No store makes a write depend on other objects, so the window between the last look and the write cannot be closed. Only the chosen option was built.

| Option | Why not |
|---|---|
| Look again after the write, and delete the manifest if files are gone | A delete has no condition, so it can hit the manifest of a run that has just mended the result. A driver can also die before it looks. |
| Write a placeholder report at the start, and commit by swapping it | Clearing would make the swap fail. But schedulers take `_report.json` to mean that the job is done. |
| **A manifest counts only while its files are there, and a broken one is replaced by compare-and-swap** | Chosen. It also mends a result that loses a file later. A broken manifest can stay in view until the next run. |

Files are checked by name and size, from one listing. Damage that keeps the size is left to `verify`.
A broken result of another job is replaced only if none of its files is left, since the rest may still be worth something.

## The claims are gone

Under claims every writer used the same file names. Clearing the prefix removes a claim, and its writer then goes on to overwrite the files of
the next one; no check at the commit can undo that. Names of a run's own make it impossible, so `lake/prefix.py` was deleted.
The price is that a reader which lists the prefix can see a killed run's files until the next commit sweeps them, or for good if the credential may not delete.

## Stalled uploads

Uploads run after the schedule has ended, so its speculation did not cover them, and the failure detector saw a worker that answered.
A limit on each attempt's time would fail a slow store that is making progress. So a late attempt gets a second beside it, up to three, and only on a worker
with a free upload slot, which bounds the extra traffic. The job fails when no file has been stored for `--wait`.
The thresholds, 5 s and three times the median, are judgement, and were not tuned.

## Why the promise check missed both

It never deleted anything, and it ended every hold within seconds. `OutputRun` in `tests/lake/faults.py` does the first and omits the second.

A sweeper that was paused could delete the files of a run that had meanwhile mended the result. It now deletes that run's probe first, and checks the manifest again.
What remains needs two pauses, and someone who removes the report alone: a run that is held just before it creates the manifest can still lose its files. Readers then fail, and the next run mends it.
That was closed in the end by [a commit marker that stays](commit-marker.md).
