# A job on the user's Ray and lake

**The problem.** Kestrel ran on many machines only if it owned them: a host list, its own etcd and stores, and a Ray that it started.
Most teams have a Ray cluster and a bucket. The aim was one flag, and no second engine.

## What is shared

The schedule, its driver, the failure detector and the worker are the managed cluster's. The schedule gained one switch, `is_external`:
a shard is never lost, a worker that has read one is remembered as having it cached, and a result needs one copy. The worker gained a function that loads a shard.

- *Shards.* Loading them in the actor before the task would have needed no change in Rust, but the time would have been missing from
  receipts, and a bad row could not have failed the job as it does elsewhere. They are decoded by Arrow, not by the engine's own Parquet
  reader, because that one reads only local files and knows nothing of deleted rows. The two have not been timed against each other.
- *Results.* They go to the store after the schedule ends, since rows and scores are separate files that must be joined. Until then they keep
  their second copy, where there is a second node. If both holders die first, the driver starts a new schedule that reads the receipts,
  exactly as a new coordinator does. So uploads do not overlap the search; that is the first thing to change if this mode proves slow.
- *Scratch of a killed worker.* Ray ends an actor without running its code. A detached shell that waits on a pipe removes the folder.

## The commit

| Option | Why not |
|---|---|
| The claims that `export` leaves under a prefix | A rerun must write the same objects. With other workers it has another plan, and other files. |
| Hidden files, a manifest, and then copies to visible names | Other readers would never see a stray file. But every byte is written twice, and a commit can be left half published. |
| **Names that are the run's own, and a manifest created only if absent** | Chosen. A reader that lists the folder can see a rival's files; [docs/ray.md](../../docs/ray.md) says when. |

`export` and `knn` in one process kept their claims at first, and [now use the manifest too](bucket-commit.md). All three clouds are reached through
`obstore`: Arrow's file systems have neither a conditional write nor a conditional read.

## A real S3 server for tests

- `s3s-fs` 0.14, by its source, looks whether the object exists and then writes, with no lock, and ignores `If-Match` on reads. It was not run.
- Debian 12's Ceph gateway needs a monitor and a storage daemon beside it. It was not tried.
- The Versity gateway 1.8 locks the name. Twelve writers raced for each of 30 names, and one won each time (`tests/lake/test_lakes.py`). It needs Go to build.
- `fake-gcs-server` refuses the uploads that `obstore` makes, so GCS is untested. Azurite worked at once.

## What the promise check found

Seed 25 cut the store off for a few seconds just before the commit, and the job failed, with an explicit error. The guess that `obstore` repeats every
request that times out was wrong: it does not repeat a conditional write, whose repeat may be refused because of the first. The commit reads the
report back in any case, so Kestrel now repeats that write itself.

That was the one failure in 87 runs. After the repair, seeds 1 to 100 all passed, on three nodes of one CPU with 20,000 to 60,000 points.
Pauses and cuts there last up to 8 s; only a destroyed node is gone for long enough for Ray to declare it dead.
With the manifest written unconditionally on purpose, seed 26 fails, because its reader sees two results.

On Ray 2.53, with two workers of 4 CPUs and 500,000 points, a job with a worker killed and one under `ray job submit` both gave the digest of one process.

## Not measured

Time against `ingest` and `run` on separate machines, and anything beyond four nodes. A managed cluster still starts Ray's binaries itself
([ray-and-etcd.md](ray-and-etcd.md)), so it still needs Ray 2.61; only the package's own pin is gone.
